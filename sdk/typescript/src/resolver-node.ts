// Resolves host names for new connections. With a dead nameserver each lookup takes seconds, and occupies one of the threads
// that Node also needs for files and Web Crypto. So lookups are shared and limited, and their last results are kept.
import dns from "node:dns/promises";

/** libuv runs no more at once. A lookup that it has queued cannot be cancelled, and would delay all later ones. */
const MAX_ACTIVE_LOOKUPS = 2;

/** The keys are the hosts of verified rosters and of the proxy, which bounds them. */
const knownAddresses = new Map<string, string[]>();
const activeLookups = new Map<string, Promise<string[]>>();

/** Returns the result of the last successful lookup, starting with the address that has last worked. */
export function getKnownAddresses(host: string): string[] {
  return knownAddresses.get(host) ?? [];
}

export function preferAddress(host: string, preferred: string | undefined): void {
  knownAddresses.set(host, getKnownAddresses(host).toSorted((a, b) => Number(b === preferred) - Number(a === preferred)));
}

async function lookUpAddresses(host: string): Promise<string[]> {
  const records = await dns.lookup(host, { all: true });
  // The families alternate, because one of them may be unreachable as a whole.
  const getFamilyIndex = (record: (typeof records)[number]) => records.filter(({ family }) => family === record.family).indexOf(record);
  const [preferred] = getKnownAddresses(host);
  knownAddresses.set(host, records.toSorted((a, b) => getFamilyIndex(a) - getFamilyIndex(b)).map(({ address }) => address));
  preferAddress(host, preferred);
  return getKnownAddresses(host);
}

/** Returns the current addresses of `host`. It starts no lookup once `signal` has aborted. */
export async function resolveHost(host: string, signal: AbortSignal): Promise<string[]> {
  while (!activeLookups.has(host) && activeLookups.size >= MAX_ACTIVE_LOOKUPS) {
    await Promise.race(activeLookups.values()).catch(() => {}); // That lookup's callers report its error.
    signal.throwIfAborted();
  }
  const lookup = activeLookups.get(host) ?? lookUpAddresses(host).finally(() => activeLookups.delete(host));
  activeLookups.set(host, lookup);
  return lookup;
}
