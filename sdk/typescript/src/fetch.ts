// The default `fetch` outside Node. A browser applies its own proxy settings.

/** Sends nothing if `beforeUpload` throws. A browser cannot delay that call until it has connected. */
export async function defaultFetch(input: RequestInfo | URL, init?: RequestInit, beforeUpload?: () => void): Promise<Response> {
  beforeUpload?.();
  return fetch(input, init);
}

/** A hidden tab delays timers, but not messages. */
export function yieldToEventLoop(): Promise<void> {
  const { port1, port2 } = new MessageChannel();
  return new Promise((resolve) => {
    port1.addEventListener("message", () => resolve(port1.close()));
    port1.start();
    port2.postMessage(undefined, []);
  });
}
