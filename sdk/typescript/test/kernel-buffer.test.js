// A bid that has been written in time, but is still in the kernel's send queue when its round becomes due.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { subscribe, unsubscribe } from "node:diagnostics_channel";
import { once } from "node:events";
import { globalAgent } from "node:https";
import { createServer } from "node:net";
import { test } from "node:test";
import { createSecureContext, TLSSocket } from "node:tls";
import { Worker } from "node:worker_threads";
import { Scope } from "../dist/deadline.js";
import { deliveries } from "../dist/due-rounds.js";
import { UnknownOutcomeError } from "../dist/index.js";
import { Submitter } from "../dist/submit.js";
import { runCommand } from "./support/devnet.js";
import { createPool } from "./support/internals.js";

/** Above a socket's initial receive buffer, and within the sender's buffer on loopback. */
const BID_SIZE = 1 << 20;

/** Starts a peer that does not read its first upload. `readUpload` then resolves to the number of bytes that still arrive. */
async function startStalledPeer(context, scheme) {
  let wrapSocket = (socket) => socket;
  if (scheme === "https") {
    const options = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=gateway -addext subjectAltName=IP:127.0.0.1 -keyout -".split(" ");
    const { stdout: pem } = await runCommand("openssl", options);
    globalAgent.options.ca = pem;
    wrapSocket = (socket) => new TLSSocket(socket, { isServer: true, secureContext: createSecureContext({ key: pem, cert: pem }) });
  }
  const [sockets, uploads] = [[], []];
  // Each read can enlarge the receive buffer, so only a TLS handshake is read.
  const server = createServer({ pauseOnConnect: true }, (accepted) => {
    const socket = wrapSocket(accepted).on("error", () => {});
    sockets.push(socket);
    const addUpload = () => {
      uploads.push({ socket: socket.pause(), size: 0, closed: new Promise((resolve) => socket.once("close", resolve)) });
      server.emit("upload");
    };
    if (scheme === "https") socket.once("secure", addUpload);
    else addUpload();
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  context.after(() => {
    server.close();
    for (const socket of sockets) socket.destroy();
  });
  const readUpload = async () => {
    const [upload] = uploads;
    upload.socket.on("data", (chunk) => (upload.size += chunk.length) >= BID_SIZE && upload.socket.destroy()).resume();
    await upload.closed;
    return upload.size;
  };
  return { url: `${scheme}://127.0.0.1:${server.address().port}`, uploadStarted: once(server, "upload"), readUpload, getSocket: () => uploads[0].socket };
}

function waitForWrittenBody(channel = "http.client.request.start") {
  return new Promise((resolve) => {
    const handleBody = ({ request }) => request.path.endsWith("/SubmitBids") && unsubscribe(channel, handleBody) && resolve();
    subscribe(channel, handleBody);
  });
}

for (const [scheme, event] of [["http", "its round is due"], ["https", "its round is due"], ["http", "its caller has left"]]) {
  test(`the kernel does not send a bid over ${scheme} once ${event}`, async (context) => {
    const [peer, scope] = [await startStalledPeer(context, scheme), new Scope().setTimeout(60_000)];
    const bid = { round: 7, bytes: new Uint8Array(BID_SIZE) };
    const delivery = { isDue: () => false, sentCopyCount: 0, unconfirmedCopyCount: 0 };
    deliveries.set(bid, delivery);
    const written = waitForWrittenBody();
    const outcome = scope.run(() => new Submitter(createPool(peer.url)).submit(scope, bid)).catch((error) => error);
    await Promise.all([written, peer.uploadStarted]);
    if (event === "its round is due") {
      delivery.isDue = () => true;
      assert.equal((await outcome).reason, "too_late");
    } else {
      scope.end();
      assert.ok((await outcome) instanceof UnknownOutcomeError);
    }
    assert.ok(delivery.unconfirmedCopyCount > 0, "Client.submit must ask the closed round");
    assert.ok((await peer.readUpload()) < BID_SIZE, "the kernel has sent the bid");
  });
}

for (const scheme of ["http", "https"]) {
  for (const [event, endUpload] of Object.entries({
    "an early error": (socket) => socket.write("HTTP/1.1 503 \r\nContent-Length: 0\r\nConnection: close\r\n\r\n"),
    "an early error that keeps the connection": (socket) => socket.write("HTTP/1.1 429 \r\nContent-Length: 2\r\n\r\n{}"),
    "an early page": (socket) => socket.write("HTTP/1.1 200 \r\nContent-Type: text/html\r\nContent-Length: 0\r\n\r\n"),
    "a malformed response": (socket) => socket.write("invalid\r\n\r\n"),
    "a half-close": (socket) => socket.end(),
  })) {
    test(`the kernel does not send a bid over ${scheme} after ${event}`, async (context) => {
      const [peer, written] = [await startStalledPeer(context, scheme), waitForWrittenBody()];
      const failure = assert.rejects(createPool(peer.url).createUploadClient(peer, () => {}).submitBids({ bids: [new Uint8Array(BID_SIZE)] }));
      await Promise.all([written, peer.uploadStarted]);
      endUpload(peer.getSocket());
      await failure;
      assert.ok((await peer.readUpload()) < BID_SIZE, "the kernel has sent the bid");
    });
  }
}

test("limit: the kernel sends the bid of a caller's fetch once its round is due", async (context) => {
  const peer = await startStalledPeer(context, "http");
  const bid = { round: 7, bytes: new Uint8Array(BID_SIZE) };
  const delivery = { isDue: () => false, sentCopyCount: 0, unconfirmedCopyCount: 0 };
  deliveries.set(bid, delivery);
  const written = waitForWrittenBody("undici:request:bodySent");
  const outcome = new Scope().setTimeout(60_000).run((scope) => new Submitter(createPool(peer.url, (input, init) => fetch(input, init))).submit(scope, bid));
  await Promise.all([written, peer.uploadStarted]);
  delivery.isDue = () => true;
  await assert.rejects(outcome, { reason: "too_late" });
  const receivedSize = await peer.readUpload();
  assert.throws(() => assert.ok(receivedSize < BID_SIZE), assert.AssertionError, "the limit is gone; remove this expectation");
});

test("the kernel does not send a bid once its process has exited", async (context) => {
  const peer = await startStalledPeer(context, "http");
  const script = `
    import { subscribe } from "node:diagnostics_channel";
    import { Scope } from "../dist/deadline.js";
    import { Submitter } from "../dist/submit.js";
    import { createPool } from "./support/internals.js";
    subscribe("http.client.request.start", () => process.stdin.once("data", () => process.exit(7)));
    await new Submitter(createPool("${peer.url}")).submit(new Scope(), { round: 7, bytes: new Uint8Array(${BID_SIZE}) });`;
  const trader = spawn(process.execPath, ["--input-type=module", "--eval", script], { cwd: import.meta.dirname, stdio: ["pipe", "inherit", "inherit"] });
  context.after(() => trader.kill());
  await peer.uploadStarted;
  trader.stdin.write("exit");
  assert.deepEqual(await once(trader, "exit"), [7, null]);
  assert.ok((await peer.readUpload()) < BID_SIZE, "the kernel has sent the bid");
});

test("limit: the kernel sends the bid of a worker thread that was terminated", async (context) => {
  const peer = await startStalledPeer(context, "http");
  const resolvePath = (path) => JSON.stringify(import.meta.resolve(path));
  const script = `
    import { subscribe } from "node:diagnostics_channel";
    import { parentPort } from "node:worker_threads";
    import { Scope } from ${resolvePath("../dist/deadline.js")};
    import { Submitter } from ${resolvePath("../dist/submit.js")};
    import { createPool } from ${resolvePath("./support/internals.js")};
    subscribe("http.client.request.start", () => setImmediate(() => parentPort.postMessage("written")));
    await new Submitter(createPool("${peer.url}")).submit(new Scope(), { round: 7, bytes: new Uint8Array(${BID_SIZE}) });`;
  const worker = new Worker(new URL(`data:text/javascript,${encodeURIComponent(script)}`));
  context.after(() => worker.terminate());
  await Promise.all([once(worker, "message"), peer.uploadStarted]);
  await worker.terminate();
  const receivedSize = await peer.readUpload();
  assert.throws(() => assert.ok(receivedSize < BID_SIZE), assert.AssertionError, "the limit is gone; remove this expectation");
});
