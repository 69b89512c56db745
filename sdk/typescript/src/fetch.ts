// The default `fetch` outside Node. A browser applies its own proxy settings.
export const defaultFetch: typeof fetch = (input, init) => fetch(input, init);
