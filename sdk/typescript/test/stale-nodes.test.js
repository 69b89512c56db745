// Finding the roster and the schedule while some nodes are stale or gone. No request leaves the process.
import assert from "node:assert/strict";
import { test } from "node:test";
import { fromBinary, toBinary } from "@bufbuild/protobuf";
import { GetRosterChangesRequestSchema, GetRosterChangesResponseSchema, GetStatusResponseSchema } from "../dist/generated/tuvalo/v1/node_pb.js";
import { Genesis } from "../dist/genesis.js";
import { Client, TimeoutError } from "../dist/index.js";
import { convertMessage, encodeHex, readVectors } from "./support/vectors.js";

const OPTIONS = { timeoutMs: 60_000 };
const { genesis, inclusion } = readVectors("markets");
const changes = inclusion.schedule.roster_changes;
const networkId = encodeHex(new Genesis(genesis).networkId);

const isSentTo = (url, members) => members.some((member) => url.startsWith(`${member.url}/`));
const encodeResponse = (schema, json) => new Response(toBinary(schema, convertMessage(schema, json)), { headers: { "content-type": "application/proto" } });
const encodeError = (code) => Response.json({ code }, { status: 503 });

/** A stale node knows no roster change, and cannot reach the registry. */
function serveRosters(url, body, isStale) {
  if (url.endsWith("/GetStatus")) return encodeResponse(GetStatusResponseSchema, { status: { network_id: networkId, cutoff_margin_ms: 7 } });
  const { afterVersion, requireCurrent } = fromBinary(GetRosterChangesRequestSchema, body);
  if (isStale && requireCurrent) return encodeError("unavailable");
  return encodeResponse(GetRosterChangesResponseSchema, { changes: isStale ? [] : changes.slice(Number(afterVersion)) });
}

test("stale gateways cannot deny a market", async () => {
  const fetch = async (url, { body }) => serveRosters(url, body, isSentTo(url, genesis.roster.gateways));
  assert.equal(await new Client(genesis, { fetch, market: "bonds" }).getCutoffMarginMs(OPTIONS), 7);
  await assert.rejects(new Client(genesis, { fetch, market: "other" }).getCutoffMarginMs(OPTIONS), /unknown market/);
});

test("an unconfirmed roster denies no market", async () => {
  const client = new Client(genesis, { fetch: async (url, { body }) => serveRosters(url, body, true), market: "bonds" });
  await assert.rejects(client.getCutoffMarginMs({ timeoutMs: 1500 }), TimeoutError);
});
