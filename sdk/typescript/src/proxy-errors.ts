// Tells a node's HTTP errors from a proxy's, which can have any status and any body. The Go SDK has the same rule.
import { codeFromString } from "@connectrpc/connect/protocol-connect";
import { HttpStatusError } from "./errors.js";

/** Recognizes an error of a node of wire level 4, which has a Connect code and "Vary: Origin". */
function isFromUnmarkedNode(headers: Headers, code: unknown): boolean {
  return headers.get("Vary")?.includes("Origin") === true && typeof code === "string" && typeof codeFromString(code) === "number";
}

/** Returns `response` if it is a success or a node's error. A proxy's page with the status 200 needs no filter, because Connect refuses its content type. */
export async function filterResponse(response: Response): Promise<Response> {
  const { status, headers } = response;
  if (status === 200) return response;
  const body: { code?: unknown } | null = await response.json().catch(() => null);
  if (!headers.has("Tuvalo-Node") && !isFromUnmarkedNode(headers, body?.code)) throw new HttpStatusError(status);
  return Response.json(body, { status, headers });
}
