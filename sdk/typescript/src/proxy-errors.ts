// Tells a node's HTTP errors from a proxy's, which can have any status and any body. The Go SDK has the same rule.
import { HttpStatusError } from "./errors.js";

/** Returns `response` if it is a success or a node's error. A proxy's page with the status 200 needs no filter, because Connect refuses its content type. */
export async function filterResponse(response: Response): Promise<Response> {
  const { status, headers } = response;
  if (status === 200) return response;
  const body: unknown = await response.json().catch(() => null);
  if (!headers.has("Tuvalo-Node")) throw new HttpStatusError(status);
  return Response.json(body, { status, headers });
}
