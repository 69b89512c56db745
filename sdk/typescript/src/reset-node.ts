// Resets the connection of a bid that ends without a response. After an ordinary close, the kernel
// would go on retransmitting the bid, also once its key is public.

/* oxlint-disable no-underscore-dangle -- The names are Node's. */

/** Node's internal handle of a socket. That of a TLS socket wraps another one. */
interface Handle {
  _parent?: Handle;
  close?: (callback?: () => void) => unknown;
  reset?: (callback?: () => void) => unknown;
}

interface Socket {
  _handle?: Handle | null;
  writableEnded: boolean;
}

type HeaderListener = (message: { headers: string; socket: Socket }) => void;

declare const process: {
  on(event: "exit", listener: () => void): void;
  off(event: "exit", listener: () => void): void;
  getBuiltinModule(name: "node:diagnostics_channel"): Record<"subscribe" | "unsubscribe", (channel: string, listener: HeaderListener) => void>;
};

/** `fetch` reveals a request's socket only on this channel, together with its headers. */
const HEADER_CHANNEL = "undici:client:sendHeaders";
const UPLOAD_ID_HEADER = "tuvalo-upload-id";
const UPLOAD_ID_PATTERN = new RegExp(`^${UPLOAD_ID_HEADER}: (.*)$`, "im");

/** The pending uploads by ID, each with its TCP handle once it has one. */
const uploads = new Map<string, Handle | undefined>();

/** Node has no SO_LINGER, and `resetAndDestroy` refuses a TLS socket. So the TCP handle's `close` is replaced. */
const replaceClose: HeaderListener = ({ headers, socket }) => {
  const id = UPLOAD_ID_PATTERN.exec(headers)?.[1] ?? "";
  let handle = socket._handle ?? undefined;
  while (handle && !handle.reset) handle = handle._parent;
  if (!uploads.has(id) || !handle) return;
  uploads.set(id, handle);
  const { close, reset } = Object.getPrototypeOf(handle) as Required<Handle>;
  // A reset fails during a shutdown, and would leave the handle open.
  handle.close = (callback) => (socket.writableEnded ? close : reset).call(handle, callback);
};

function resetConnections(): void {
  for (const handle of uploads.values()) handle?.close?.();
}

/** Calls `send`, and makes every close of the request's connection a reset until it has a successful response. */
export async function sendWithReset(init: RequestInit, send: (init: RequestInit) => Promise<Response>): Promise<Response> {
  const [channels, id, headers] = [process.getBuiltinModule("node:diagnostics_channel"), crypto.randomUUID(), new Headers(init.headers)];
  headers.set(UPLOAD_ID_HEADER, id);
  if (uploads.set(id, undefined).size === 1) {
    channels.subscribe(HEADER_CHANNEL, replaceClose);
    process.on("exit", resetConnections);
  }
  try {
    const response = await send({ ...init, headers });
    // A proxy may send an error before it has read the body.
    if (response.ok) delete uploads.get(id)?.close;
    return response;
  } finally {
    if (uploads.delete(id) && uploads.size === 0) {
      channels.unsubscribe(HEADER_CHANNEL, replaceClose);
      process.off("exit", resetConnections);
    }
  }
}
