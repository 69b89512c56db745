// The page's requests to its gateway.

/** A browser keeps using a silently dropped HTTP/2 connection, but has a separate one for requests without credentials. */
let nextCredentials = "same-origin";

/** Returns the response and its parsed JSON body, or throws. */
export async function fetchJson(path, timeoutMs, options) {
  const credentials = nextCredentials;
  try {
    const response = await fetch(path, { ...options, credentials, signal: AbortSignal.timeout(timeoutMs) });
    // A proxy may require the credentials.
    if (response.status === 401 || response.status === 403) nextCredentials = "same-origin";
    return { response, body: await response.json() };
  } catch (error) {
    nextCredentials = error.name === "TimeoutError" && credentials !== "omit" ? "omit" : "same-origin";
    throw error;
  }
}
