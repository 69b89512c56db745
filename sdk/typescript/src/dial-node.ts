// Opens connections in Node, directly or through the proxy of HTTPS_PROXY.
import { once } from "node:events";
import { type IncomingMessage, request } from "node:http";
import https from "node:https";
import { BlockList, connect, isIP, type Socket } from "node:net";
import { connect as connectTls } from "node:tls";
import { Scope } from "./deadline.js";
import { getKnownAddresses, preferAddress, resolveHost } from "./resolver-node.js";

/** How long an address may be silent before the next one is tried beside it, as RFC 8305 recommends. */
const ADDRESS_DELAY_MS = 250;

export interface Connection {
  /** Carries the requests. */
  socket: Socket;
  /** Is below all layers of TLS. Only it can be reset. */
  tcp: Socket;
}

function getHost({ hostname }: URL): string {
  return hostname.replace(/^\[(.*)\]$/, "$1");
}

function getPort({ port, protocol }: URL): number {
  return Number(port || (protocol === "https:" ? 443 : 80));
}

/** Returns the result of `step`, and closes `tcp` if that fails. */
async function closeOnFailure<T>(tcp: Socket, step: Promise<T>): Promise<T> {
  try {
    return await step;
  } catch (error) {
    tcp.destroy();
    throw error;
  }
}

async function addTls(url: URL, connection: Connection, signal: AbortSignal): Promise<Connection> {
  if (url.protocol !== "https:") return connection;
  const [host, { tcp }] = [getHost(url), connection];
  const socket = connectTls({ socket: connection.socket, host, servername: isIP(host) ? undefined : host, ALPNProtocols: ["http/1.1"], ca: https.globalAgent.options.ca });
  await closeOnFailure(tcp, once(socket.on("error", ignoreError), "secureConnect", { signal }));
  return { socket, tcp };
}

/** An error without a listener would end the process. Whoever waits for a socket has another listener. */
function ignoreError(): void {}

async function connectToAddress(url: URL, address: string, signal: AbortSignal): Promise<Connection> {
  const tcp = connect({ host: address, port: getPort(url), noDelay: true }).on("error", ignoreError);
  await closeOnFailure(tcp, once(tcp, "connect", { signal }));
  return addTls(url, { socket: tcp, tcp }, signal);
}

/**
 * Returns the first connection to any address of `url`. The known addresses do not wait for the lookup. Node's own
 * `autoSelectFamily` cancels each attempt when it starts the next, and so fails if the round trip exceeds its delay.
 */
function connectToHost(url: URL, signal: AbortSignal): Promise<Connection> {
  const host = getHost(url);
  if (isIP(host)) return connectToAddress(url, host, signal);
  return new Scope(signal).run(async (scope) => {
    const [tried, pending, errors] = [new Set<string>(), new Set<Promise<unknown>>(), [] as Error[]];
    let winner: Connection | undefined;
    const addPending = (step: Promise<unknown>) => {
      const settled = step.catch((error: Error) => errors.push(error)).finally(() => pending.delete(settled));
      pending.add(settled);
      return settled;
    };
    const tryAddress = async (address: string) => {
      tried.add(address);
      const connection = await connectToAddress(url, address, scope.signal);
      if (winner || scope.signal.aborted) return void connection.tcp.destroy();
      winner = connection;
      preferAddress(host, address);
    };
    const lookup = addPending(resolveHost(host, scope.signal));
    for (;;) {
      const address = getKnownAddresses(host).find((candidate) => !tried.has(candidate));
      const attempts = [...pending].filter((step) => step !== lookup);
      if (address) await scope.sleep(ADDRESS_DELAY_MS, Promise.race([addPending(tryAddress(address)), ...attempts]));
      else if (pending.size > 0) await scope.sleep(Infinity, Promise.race(pending));
      else throw new AggregateError(errors, errors.map(({ message }) => message).join("; "), { cause: errors.at(-1) });
      if (winner) return winner;
    }
  });
}

function isInSubnet(host: string, subnet: string): boolean {
  const [, address = "", prefixLength] = /^(.+)\/(\d+)$/.exec(subnet) ?? [];
  const [family, maxLength] = isIP(host) === 4 ? (["ipv4", 32] as const) : (["ipv6", 128] as const);
  if (!isIP(host) || isIP(address) !== isIP(host) || Number(prefixLength) > maxLength) return false;
  const subnets = new BlockList();
  subnets.addSubnet(address, Number(prefixLength), family);
  return subnets.check(host, family);
}

/** An entry of NO_PROXY is `*`, a subnet in CIDR notation, or a host with an optional port. It also matches that host's subdomains. */
function bypassesProxy(url: URL): boolean {
  const names = [getHost(url), url.hostname, `${url.hostname}:${getPort(url)}`];
  const entries = (process.env.no_proxy ?? process.env.NO_PROXY ?? "").toLowerCase().split(/[\s,]+/).filter(Boolean);
  return entries.some((entry) => entry === "*" || isInSubnet(getHost(url), entry) || names.some((name) => `.${name}`.endsWith(entry.replace(/^(\*?\.)?/, "."))));
}

/** As in the Go SDK, plain HTTP never uses a proxy, because it is allowed only on loopback. */
function findProxy(url: URL): URL | undefined {
  const setting = process.env.https_proxy || process.env.HTTPS_PROXY;
  if (!setting || url.protocol !== "https:" || bypassesProxy(url)) return undefined;
  const proxy = setting.includes("://") ? setting : `http://${setting}`;
  // The value may contain a password, so the error omits it.
  if (!/^https?:\/\//i.test(proxy) || !URL.canParse(proxy)) throw new TypeError("HTTPS_PROXY is not an http or https URL");
  return new URL(proxy);
}

async function openTunnel(proxy: URL, url: URL, socket: Socket, signal: AbortSignal): Promise<void> {
  const path = `${url.hostname}:${getPort(url)}`;
  const headers: Record<string, string> = { Host: path };
  if (proxy.username) headers["Proxy-Authorization"] = `Basic ${Buffer.from(decodeURIComponent(`${proxy.username}:${proxy.password}`)).toString("base64")}`;
  const tunnel = request({ method: "CONNECT", path, headers, createConnection: () => socket }).on("error", ignoreError).end();
  const [{ statusCode }] = (await once(tunnel, "connect", { signal })) as [IncomingMessage];
  if (statusCode !== 200) throw new Error(`the proxy ${proxy.host} answered CONNECT ${path} with HTTP ${statusCode}`);
}

/** Returns a connection that is ready for HTTP/1.1 requests to `url`. */
export async function dialUrl(url: URL, signal: AbortSignal): Promise<Connection> {
  const proxy = findProxy(url);
  if (!proxy) return connectToHost(url, signal);
  const connection = await connectToHost(proxy, signal);
  await closeOnFailure(connection.tcp, openTunnel(proxy, url, connection.socket, signal));
  return addTls(url, connection, signal);
}
