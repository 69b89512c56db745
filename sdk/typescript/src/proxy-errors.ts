// Tells a node's HTTP errors from a proxy's, which can have any status and any body. The Go SDK has the same rule.
import { codeFromString } from "@connectrpc/connect/protocol-connect";
import { HttpStatusError } from "./errors.js";

/** Recognizes an error of a node of wire level 4, which has a Connect code and "Vary: Origin". */
function resemblesUnmarkedNode(headers: Headers, code: unknown): boolean {
  return headers.get("Vary")?.includes("Origin") === true && typeof code === "string" && typeof codeFromString(code) === "number";
}

/** Reports whether the node of a request to `url` returns its status without the mark, as one of wire level 4 does. */
export async function isNodeUnmarked(send: typeof fetch, url: string, { signal, redirect }: RequestInit): Promise<boolean> {
  const statusUrl = [...url.split("/").slice(0, -2), "tuvalo.v1.NodeService/GetStatus"].join("/");
  const response = await send(statusUrl, { method: "POST", headers: { "Content-Type": "application/proto" }, signal, redirect });
  await response.body?.cancel();
  return response.status === 200 && !response.headers.has("Tuvalo-Node");
}

/** Returns `response` if it is a success or a node's error. A proxy's page with the status 200 needs no filter, because Connect refuses its content type. */
export async function filterResponse(response: Response, confirmUnmarked: () => Promise<boolean>): Promise<Response> {
  const { status, headers } = response;
  if (status === 200) return response;
  const body: { code?: unknown } | null = await response.json().catch(() => null);
  // An overload or an outage ends no call, and must not cause further requests.
  const isTransient = status === 429 || status === 503;
  const isFromNode = headers.has("Tuvalo-Node") || (resemblesUnmarkedNode(headers, body?.code) && (isTransient || (await confirmUnmarked().catch(() => false))));
  if (!isFromNode) throw new HttpStatusError(status);
  return Response.json(body, { status, headers });
}
