// The default `fetch` in Node. Node's own cannot say when it has connected, cannot reset a connection,
// and may use HTTP/2, which keeps all requests on a connection that was dropped. See journal/node-transport.md.
import { Agent, type ClientRequest, type ClientRequestArgs, type IncomingMessage, request as createRequest } from "node:http";
import type { Socket } from "node:net";
import type { Duplex } from "node:stream";
import { ReadableStream } from "node:stream/web";
import { Scope } from "./deadline.js";
import { type Connection, dialUrl } from "./dial-node.js";

const IDLE_TIMEOUT_MS = 5000;
/** How long a dial outlives its request. Short attempts on a long link would otherwise never get a connection. */
const DIAL_GRACE_MS = 1000;

interface DialOptions extends ClientRequestArgs {
  url: URL;
  dialSignal: AbortSignal;
}

const tcpSockets = new WeakMap<Duplex, Socket>();

/** Gives a request its socket only once that is connected, through any proxy and with any TLS. */
class DialingAgent extends Agent {
  constructor(readonly protocol: string) {
    super({ keepAlive: true, timeout: IDLE_TIMEOUT_MS });
  }

  override createConnection({ url, dialSignal }: DialOptions, callback: (error: Error | null, socket: Duplex) => void): undefined {
    const deliverSocket = ({ socket, tcp }: Connection) => {
      tcpSockets.set(socket, tcp);
      callback(null, socket);
    };
    dialUrl(url, dialSignal).then(deliverSocket, callback as (error: Error) => void);
  }
}

const agents: Record<string, Agent> = { "http:": new DialingAgent("http:"), "https:": new DialingAgent("https:") };

/** The sockets of uploads without verdicts. After an ordinary close, the kernel would retransmit their bids, also once the key is public. */
const unansweredUploads = new Set<Socket>();

function resetAllUploads(): void {
  for (const socket of unansweredUploads) socket.destroy();
}

/**
 * Resets the connection before it returns. A TLS socket is destroyed first: above a closed TCP socket, it would
 * emit `close` synchronously, and Node's HTTP client would then free the connection's parser twice.
 */
function destroyWithReset(socket: Socket, error?: Error): Socket {
  const tcp = tcpSockets.get(socket) ?? socket;
  const resetTcp = () => {
    Reflect.deleteProperty(tcp, "destroy");
    return tcp.destroyed ? tcp : tcp.resetAndDestroy();
  };
  if (tcp !== socket) {
    tcp.destroy = resetTcp;
    socket.destroy(error);
  }
  resetTcp();
  return socket.destroy(error);
}

/** Node has no SO_LINGER, and closes a socket by itself after many faults. So until the verdicts arrive, `destroy` is a reset. */
function resetUnlessAnswered(request: ClientRequest, socket: Socket): void {
  const settleUpload = () => {
    Reflect.deleteProperty(socket, "destroy");
    if (unansweredUploads.delete(socket) && unansweredUploads.size === 0) process.off("exit", resetAllUploads);
  };
  if (unansweredUploads.add(socket).size === 1) process.on("exit", resetAllUploads);
  socket.destroy = (error) => {
    settleUpload();
    return destroyWithReset(socket, error);
  };
  request.once("response", (response) => {
    // Any other answer may be sent before the body has been read. The listener precedes Node's, which would reuse or shut down the socket.
    if (response.statusCode === 200 && response.headers["content-type"] === "application/proto") settleUpload();
    else response.prependListener("end", () => socket.destroy());
  });
}

function convertResponse(response: IncomingMessage): Response {
  const headers = Object.entries(response.headers).map(([name, value]): [string, string] => [name, String(value)]);
  return new Response(ReadableStream.from(response) as BodyInit, { status: response.statusCode, headers });
}

/** Is `fetch` without redirects. If `beforeUpload` is given, it is called once the connection is established, and nothing is sent if it throws. */
export async function defaultFetch(input: RequestInfo | URL, { method, headers, body, signal }: RequestInit = {}, beforeUpload?: () => void): Promise<Response> {
  signal?.throwIfAborted();
  const [url, dial] = [new URL(String(input)), new Scope()];
  const options: DialOptions = { method, headers: Object.fromEntries(new Headers(headers)), agent: agents[url.protocol], url, dialSignal: dial.signal };
  const request = createRequest(url, { ...options, defaultPort: url.protocol === "https:" ? 443 : 80 }).setHeader("Accept-Encoding", "identity");
  const lifetime = new Scope(signal ?? undefined);
  const response = new Promise<IncomingMessage>((resolve, reject) => {
    lifetime.signal.addEventListener("abort", () => {
      if (!request.socket) dial.setTimeout(DIAL_GRACE_MS);
      request.destroy(); // A finished request has returned its socket to the agent.
      reject(lifetime.signal.reason);
    });
    request.on("response", resolve).on("error", (error) => lifetime.end(error));
    request.on("close", () => {
      dial.end();
      lifetime.end();
    });
    request.on("socket", (socket) => {
      try {
        lifetime.signal.throwIfAborted();
        beforeUpload?.();
        if (beforeUpload) resetUnlessAnswered(request, socket);
        request.end(body ?? undefined);
      } catch (error) {
        lifetime.end(error);
      }
    });
  });
  return response.then(convertResponse).catch((error: unknown) => {
    lifetime.end(error);
    throw error;
  });
}

export function yieldToEventLoop(): Promise<void> {
  return new Promise((resolve) => setImmediate(resolve));
}
