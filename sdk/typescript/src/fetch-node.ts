// The default `fetch` in Node, whose own ignores HTTPS_PROXY and NO_PROXY.
declare const process: { env: Record<string, string | undefined> };

let proxiedFetch: Promise<typeof fetch> | undefined;

async function createProxiedFetch(): Promise<typeof fetch> {
  const undici = await import("undici");
  const dispatcher = new undici.EnvHttpProxyAgent();
  return (input, init) => (undici.fetch as unknown as typeof fetch)(input, { ...init, dispatcher } as RequestInit);
}

/** As in the Go SDK, plain HTTP never uses a proxy, because it is allowed only on loopback. */
export const defaultFetch: typeof fetch = async (input, init) => {
  if (!(process.env.HTTPS_PROXY || process.env.https_proxy) || !String(input).startsWith("https:")) return fetch(input, init);
  return (await (proxiedFetch ??= createProxiedFetch()))(input, init);
};
