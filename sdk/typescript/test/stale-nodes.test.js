// Finding the roster and the schedule while some nodes are stale or gone. No request leaves the process.
import assert from "node:assert/strict";
import { test } from "node:test";
import { fromBinary, toBinary } from "@bufbuild/protobuf";
import { Chain } from "../dist/chain.js";
import { Scope } from "../dist/deadline.js";
import { RosterChangeSchema } from "../dist/generated/tuvalo/v1/network_pb.js";
import { GetAssignmentResponseSchema, GetRosterChangesRequestSchema, GetRosterChangesResponseSchema, GetStatusResponseSchema } from "../dist/generated/tuvalo/v1/node_pb.js";
import { Genesis } from "../dist/genesis.js";
import { Client, TimeoutError } from "../dist/index.js";
import { NodePool } from "../dist/nodes.js";
import { Schedule } from "../dist/schedule.js";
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

test("a roster file replaces the founders' URLs", async () => {
  const { gateways, registries, keypers } = genesis.roster;
  const fetch = async (url, { body }) => (isSentTo(url, [...gateways, ...registries, ...keypers]) ? encodeError("unavailable") : serveRosters(url, body, false));
  const rosters = { format_version: 1, network_id: networkId, roster_changes: changes };
  assert.equal(await new Client(genesis, { fetch, market: "bonds", rosters: JSON.stringify(rosters) }).getCutoffMarginMs(OPTIONS), 7);
  const unapproved = { ...rosters, roster_changes: [{ ...changes[0], approvals: [] }] };
  await assert.rejects(new Client(genesis, { fetch, rosters: unapproved }).getCutoffMarginMs(OPTIONS), /0 signatures/);
});

test("stale gateways of an earlier version cannot deny a scheduled round", async () => {
  const [firstGenesis, { rounds, roster_change: rosterChange }] = ["genesis", "network"].map(readVectors);
  const [{ assignment, epoch, proof }] = rounds;
  const fetch = async (url) => {
    const status = { network_id: encodeHex(new Genesis(firstGenesis).networkId), triggered_round: 1, last_scheduled_round: 100 };
    if (url.endsWith("/GetStatus")) return encodeResponse(GetStatusResponseSchema, { status });
    if (!url.endsWith("/GetAssignment") || isSentTo(url, rosterChange.roster.gateways)) return encodeError("out_of_range");
    return encodeResponse(GetAssignmentResponseSchema, { assignment, epoch: { ...epoch.record, ...epoch } });
  };
  const chain = new Chain(new Genesis(firstGenesis));
  await chain.extend(0, convertMessage(RosterChangeSchema, rosterChange));
  const schedule = new Schedule(new NodePool(chain, fetch));
  await new Scope().setTimeout(OPTIONS.timeoutMs).run((scope) => schedule.getEntry(scope, proof.release.round));
});

test("while no gateway is ready, the leader gives the cutoff margin", async () => {
  const fetch = async (url, { body }) => {
    if (!url.endsWith("/GetStatus")) return serveRosters(url, body, true);
    const isLeader = ++statusCount > 2;
    const replica = isLeader ? { raft_state: "leader", cutoff_margin_ms: 9 } : { raft_state: "follower", cutoff_margin_ms: 7 };
    return encodeResponse(GetStatusResponseSchema, { status: { network_id: networkId, triggered_round: 1, problems: ["0 keypers are reachable"], ...replica } });
  };
  let statusCount = 0;
  assert.equal(await new Client(genesis, { fetch }).getCutoffMarginMs({ timeoutMs: 20_000 }), 9);
});
