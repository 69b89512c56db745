import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { createServer as createHttpsServer } from "node:https";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { createServer } from "node:tls";
import { defaultFetch } from "../dist/fetch-node.js";
import { runCommand } from "./support/devnet.js";

// Node 26 refuses to connect with an IP address as the server name.
for (const [host, expectedNames] of [["127.0.0.1", []], ["localhost", ["localhost"]]]) {
  test(`a TLS proxy at ${host} gets only its own DNS name as the server name`, async (context) => {
    const serverNames = [];
    const SNICallback = (name, callback) => callback(serverNames.push(name) && null);
    // Without a certificate, the handshake fails after the server name.
    const proxy = createServer({ SNICallback }).listen(0, "127.0.0.1");
    await once(proxy, "listening");
    const originalEnvironment = process.env;
    context.after(() => proxy.close() && (process.env = originalEnvironment));
    process.env = { HTTPS_PROXY: `https://${host}:${proxy.address().port}` };
    await assert.rejects(defaultFetch("https://gateway.invalid"), /handshake failure/);
    assert.deepEqual(serverNames, expectedNames);
  });
}

/** Returns a key and its self-signed certificate in PEM. */
async function createCertificate(commonName, alternativeName) {
  const options = `req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=${commonName} -addext subjectAltName=${alternativeName} -keyout -`;
  return (await runCommand("openssl", options.split(" "))).stdout;
}

for (const [description, { proxyName = "IP:127.0.0.1", gatewayName = "DNS:gateway.invalid", untrustedRole }, expectedOutput] of [
  ["accepts correct certificates", {}, "answer"],
  ["refuses a proxy's certificate for another address", { proxyName: "IP:127.0.0.2" }, "ERR_TLS_CERT_ALTNAME_INVALID"],
  ["refuses a proxy's certificate for DNS names", { proxyName: "DNS:localhost,DNS:gateway.invalid" }, "ERR_TLS_CERT_ALTNAME_INVALID"],
  ["refuses a gateway's certificate for the proxy's address", { gatewayName: "IP:127.0.0.1" }, "ERR_TLS_CERT_ALTNAME_INVALID"],
  ["refuses a proxy's untrusted certificate", { untrustedRole: "proxy" }, "DEPTH_ZERO_SELF_SIGNED_CERT"],
  ["refuses a gateway's untrusted certificate", { untrustedRole: "gateway" }, "DEPTH_ZERO_SELF_SIGNED_CERT"],
]) {
  test(`a request through a TLS proxy at an IP address ${description}`, async (context) => {
    const certificates = { proxy: await createCertificate("proxy", proxyName), gateway: await createCertificate("gateway", gatewayName) };
    const gateway = createHttpsServer({ key: certificates.gateway, cert: certificates.gateway }, (_, response) => response.end("answer"));
    const proxy = createHttpsServer({ key: certificates.proxy, cert: certificates.proxy });
    proxy.on("connect", (_, socket) => socket.on("error", () => {}).write("HTTP/1.1 200 OK\r\n\r\n", () => gateway.emit("connection", socket)));
    await once(proxy.listen(0, "127.0.0.1"), "listening");
    const directory = await mkdtemp(join(tmpdir(), "tuvalo-proxy-"));
    context.after(() => proxy.close() && rm(directory, { recursive: true }));
    // Node reads NODE_EXTRA_CA_CERTS only when a process starts.
    const env = { HTTPS_PROXY: `https://127.0.0.1:${proxy.address().port}`, NODE_EXTRA_CA_CERTS: join(directory, "trusted.pem") };
    await writeFile(env.NODE_EXTRA_CA_CERTS, Object.entries(certificates).flatMap(([role, pem]) => (role === untrustedRole ? [] : pem)));
    const program = `
      const { defaultFetch } = await import(${JSON.stringify(import.meta.resolve("../dist/fetch-node.js"))});
      console.log(await defaultFetch("https://gateway.invalid").then((response) => response.text(), ({ code }) => code));`;
    const { stdout } = await runCommand(process.execPath, ["--input-type=module", "--eval", program], { env });
    assert.equal(stdout.trim(), expectedOutput);
  });
}
