// The default `fetch` outside Node. A browser applies its own proxy settings.
export const defaultFetch: typeof fetch = (input, init) => fetch(input, init);

/** Returns `init` for a request whose body is sent only if `beforeUpload` does not throw. A browser cannot delay that until it has connected. */
export function gateUpload(init: RequestInit, beforeUpload: () => void): RequestInit {
  beforeUpload();
  return init;
}
