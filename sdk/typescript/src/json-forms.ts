// Reads saved evidence in each of its three forms of JSON, and refuses what it would otherwise have to ignore.
//
//                   keys        bytes        64-bit integers
//   Go and the CLI  snake_case  hexadecimal  numbers
//   TypeScript      camelCase   hexadecimal  numbers
//   HTTP API        camelCase   base64       strings, and absent if 0
import { create, type DescField, type DescMessage, fromJson, type MessageInitShape, type MessageShape, ScalarType } from "@bufbuild/protobuf";
import { base64Decode } from "@bufbuild/protobuf/wire";
import { TimestampSchema } from "@bufbuild/protobuf/wkt";
import { hexToBytes } from "@noble/hashes/utils.js";

export type Fields = Record<string, unknown>;

/** JSON.parse keeps the last of two equal fields, whereas a person may read the first, which nothing has checked. */
export function parseJson(text: string): unknown {
  const value: unknown = JSON.parse(text.trim());
  const openObjects: Set<string>[] = [];
  for (const [token, quoted, colon] of text.matchAll(/[{}]|("[^"\\]*(?:\\.[^"\\]*)*")(\s*:)?/g)) {
    if (token === "{") openObjects.push(new Set());
    if (token === "}") openObjects.pop();
    if (!colon) continue;
    const [name, names] = [JSON.parse(quoted) as string, openObjects[openObjects.length - 1]];
    if (names.has(name)) throw new TypeError(`field ${quoted} is repeated`);
    names.add(name);
  }
  return value;
}

/** Returns the fields of `value` that are set, with names in camelCase. */
export function readFields(value: unknown): Fields {
  if (typeof value !== "object" || value === null || Array.isArray(value)) throw new TypeError("expected a JSON object");
  const entries = Object.entries(value).map(([key, field]) => [key.replaceAll(/_([a-z])/g, (_, letter: string) => letter.toUpperCase()), field]);
  if (new Set(entries.map(([name]) => name)).size < entries.length) throw new TypeError("a field occurs in two spellings");
  return Object.fromEntries(entries.filter(([, field]) => field !== undefined && field !== null));
}

export function refuseUnknownFields(remaining: Fields): void {
  const [name] = Object.keys(remaining);
  if (name !== undefined) throw new TypeError(`unknown field "${name}"`);
}

export function readBytes(name: string, value: unknown): Uint8Array {
  if (typeof value !== "string") throw new TypeError(`field "${name}" is not a string`);
  return /^[0-9a-f]*$/i.test(value.trim()) && value.trim().length % 2 === 0 ? hexToBytes(value.trim()) : base64Decode(value);
}

function readElement(field: DescField, value: unknown): unknown {
  if (field.message?.typeName === TimestampSchema.typeName && typeof value === "string") return fromJson(TimestampSchema, value);
  if (field.message) return readMessage(field.message, value);
  if (field.scalar === ScalarType.BYTES) return readBytes(field.localName, value);
  if (field.scalar === ScalarType.STRING || field.scalar === ScalarType.BOOL) {
    if (typeof value === (field.scalar === ScalarType.BOOL ? "boolean" : "string")) return value;
  } else if (typeof value !== "object" && /^\d+$/.test(String(value)) && Number.isSafeInteger(Number(value))) {
    return field.scalar === ScalarType.UINT64 ? BigInt(Number(value)) : Number(value);
  }
  throw new TypeError(`field "${field.localName}" has the wrong type or is out of range`);
}

export function readList(name: string, value: unknown): unknown[] {
  if (!Array.isArray(value)) throw new TypeError(`field "${name}" is not a list`);
  return value;
}

/** Converts `value` to the message that a node would have sent. */
export function readMessage<Schema extends DescMessage>(schema: Schema, value: unknown): MessageShape<Schema> {
  const entries = Object.entries(readFields(value)).map(([name, saved]) => {
    const field = schema.fields.find(({ localName }) => localName === name);
    if (!field) throw new TypeError(`unknown field "${name}"`);
    return [name, field.fieldKind === "list" ? readList(name, saved).map((element) => readElement(field, element)) : readElement(field, saved)];
  });
  return create(schema, Object.fromEntries(entries) as MessageInitShape<Schema>);
}
