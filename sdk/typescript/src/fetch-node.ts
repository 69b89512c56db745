// The default `fetch` in Node, whose own ignores HTTPS_PROXY and NO_PROXY.
import type { buildConnector } from "undici";
import { sendWithReset } from "./reset-node.js";

declare const process: { env: Record<string, string | undefined>; versions: { undici?: string } };

let proxiedFetch: Promise<typeof fetch> | undefined;

async function createProxiedFetch(): Promise<typeof fetch> {
  const undici = await import("undici");
  // undici 7 passes a proxy's IP address as the TLS server name, which Node 26 refuses. Its connector derives a valid one from the host.
  const clientFactory = (origin: URL, options: object) => {
    const { connect } = options as { connect: buildConnector.connector };
    return new undici.Pool(origin, { ...options, connect: (target, callback) => connect({ ...target, servername: undefined }, callback) });
  };
  const dispatcher = new undici.EnvHttpProxyAgent({ clientFactory });
  return (input, init) => (undici.fetch as unknown as typeof fetch)(input, { ...init, dispatcher } as RequestInit);
}

interface Dispatcher {
  isMockActive?: boolean;
  dispatch(options: object, handler: { onRequestStart?: unknown }): boolean;
}

/** Node defines it when `fetch` is first called. Importing undici for it would break an ES module bundle. */
const getGlobalDispatcher = (version: 1 | 2) => Reflect.get(globalThis, Symbol.for(`undici.globalDispatcher.${version}`)) as Dispatcher;

const http1Dispatcher: Dispatcher = {
  get isMockActive() {
    return (getGlobalDispatcher(2) ?? getGlobalDispatcher(1)).isMockActive === true;
  },
  // A program may have installed the `fetch` of undici 7 or older, whose handlers only version 1 accepts.
  dispatch: (options, handler) => getGlobalDispatcher(handler.onRequestStart ? 2 : 1).dispatch({ ...options, allowH2: false }, handler),
};

/**
 * From undici 8 on, Node's own `fetch` negotiates HTTP/2. All requests to a node would then share a connection that
 * the SDK can neither leave nor reset.
 */
const fetchOverHttp1: typeof fetch = (input, init) =>
  fetch(input, Number.parseInt(process.versions.undici ?? "0") < 8 ? init : ({ ...init, dispatcher: http1Dispatcher } as RequestInit));

/** As in the Go SDK, plain HTTP never uses a proxy, because it is allowed only on loopback. */
const fetchThroughProxy: typeof fetch = async (input, init) => {
  if (!String(input).startsWith("https:")) return fetch(input, init);
  if (!(process.env.HTTPS_PROXY || process.env.https_proxy)) return fetchOverHttp1(input, init);
  return (await (proxiedFetch ??= createProxiedFetch()))(input, init);
};

/** Only `gateUpload` makes a body a stream. */
export const defaultFetch: typeof fetch = async (input, init) => {
  if (!(init?.body instanceof ReadableStream)) return fetchThroughProxy(input, init);
  const response = await sendWithReset(init, (marked) => fetchThroughProxy(input, marked));
  // After a garbage collection, Node ignores the abort of such a request. The pipe cancels the response instead.
  return new Response(response.body?.pipeThrough(new TransformStream(), { signal: init.signal ?? undefined }), response);
};

/** Returns `init` for a request whose body is sent only if `beforeUpload` does not throw. Node reads a stream only once it has connected. */
export function gateUpload(init: RequestInit, beforeUpload: () => void): RequestInit {
  const [bytes, headers] = [init.body as Uint8Array, new Headers(init.headers)];
  headers.set("Content-Length", String(bytes.length));
  const pull = (controller: ReadableStreamDefaultController<Uint8Array>) => {
    beforeUpload();
    controller.enqueue(bytes);
    controller.close();
  };
  return { ...init, headers, body: new ReadableStream({ pull }, { highWaterMark: 0 }), duplex: "half" } as RequestInit;
}
