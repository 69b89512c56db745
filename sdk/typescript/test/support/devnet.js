// Runs bin/tuvalo, which `make build` writes: a devnet and the exchange's commands against it.
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

export const BINARY = fileURLToPath(new URL("../../../../bin/tuvalo", import.meta.url));
const WAIT_TIMEOUT_MS = 120_000;

export const runCommand = promisify(execFile);

/** Returns the first truthy result of `check`. */
export async function waitUntil(description, check) {
  for (const deadline = Date.now() + WAIT_TIMEOUT_MS; Date.now() < deadline; await sleep(50)) {
    const result = await check();
    if (result) return result;
  }
  throw new Error(`timed out waiting until ${description}`);
}

export async function startDevnet({ keyperCount = 4, registryCount = 1, gatewayCount = 3, epochDuration = "1h", markets } = {}) {
  const directory = await mkdtemp(join(tmpdir(), "tuvalo-devnet-"));
  const flags = { dir: directory, keypers: keyperCount, registries: registryCount, gateways: gatewayCount, "epoch-duration": epochDuration, ...(markets && { markets }) };
  const child = spawn(BINARY, ["devnet", ...Object.entries(flags).map(([name, value]) => `--${name}=${value}`)], { stdio: ["ignore", "ignore", "pipe"] });
  const exited = once(child, "exit");
  process.once("exit", () => child.kill());
  let log = "";
  child.stderr.on("data", (chunk) => (log += chunk));
  await Promise.race([
    waitUntil("the devnet is ready", () => child.exitCode !== null || existsSync(join(directory, "devnet.json"))),
    exited.then(() => Promise.reject(new Error(`the devnet exited: ${log}`))),
  ]);
  const readText = (name) => readFile(join(directory, name), "utf8");
  const { nodes } = JSON.parse(await readText("devnet.json"));
  const credentials = ["--network", join(directory, "network.json"), "--key", join(directory, "exchange.key"), "--timeout", "60s"];
  const runAsExchange = (...command) => runCommand(BINARY, [...command, ...credentials, "--json"], { maxBuffer: 1 << 26 });
  return {
    directory,
    runAsExchange,
    /** Runs a command in the devnet's directory, and returns its output. */
    async runTuvalo(line, input) {
      const running = runCommand(BINARY, [...line.split(" "), "--network", "network.json"], { cwd: directory });
      running.child.stdin.end(input);
      return (await running).stdout;
    },
    networkFile: await readText("network.json"),
    traderPem: await readText("trader.key"),
    gateways: nodes.filter((node) => node.role === "gateway"),
    keypers: nodes.filter((node) => node.role === "keyper"),
    /** Returns the round's bids as the Go code opens them, by bid ID. */
    async openRound(round) {
      const { stdout } = await runAsExchange("round", "open", String(round));
      return new Map(stdout.split("\n").filter(Boolean).map((line) => JSON.parse(line)).map((bid) => [bid.bid_id, bid]));
    },
    async stop() {
      child.kill();
      await exited;
      await rm(directory, { recursive: true });
    },
  };
}
