// The answer to a query in SQL. It comes whole or not at all, so another box can always take over.
import type { Boxes } from "./boxes.js";
import { TandemError } from "./error.js";
import { parseJson } from "./json.js";

export interface QueryOptions {
    /** Gives each enumerator by its name, in place of its number. */
    enumNames?: boolean;
    /**
     * An input that a parked process has acknowledged is in no state yet. Unless this is set, a query that meets one
     * rejects. A function is told what the answer lacks.
     */
    allowWaiting?: boolean | ((lack: string) => void);
}

interface LastLine {
    end?: boolean;
    count?: number;
    error?: string;
    waiting_inputs?: number;
    waiting_at?: string;
}

// A box says nothing until it has the whole answer, and makes attempts for 30 s.
const leastHeartbeatMs = 1000;
const silenceMs = 60_000;

/** Only the last line ends the answer, since a column may have any name. */
function parseAnswer(text: string): { rows: unknown[]; last: LastLine } {
    const rows = text.trimEnd().split("\n").map(parseJson);
    const last = rows.pop() as LastLine;
    const isLast = last.end === true || (last.end === false && last.waiting_inputs !== undefined);
    if (!isLast || last.count !== rows.length)
        throw new Error(`the answer broke off: ${last.error ?? "it has no end"}`);
    return { rows, last };
}

export async function query(boxes: Boxes, sql: string, { enumNames, allowWaiting }: QueryOptions): Promise<unknown[]> {
    const path = `/v1/query?enum_names=${String(enumNames === true)}`;
    const timing = { heartbeatMs: Math.max(boxes.timing.heartbeatMs, leastHeartbeatMs), silenceMs };
    const { rows, last } = await boxes.persist(
        async (attempt) => parseAnswer(await attempt.text(path, JSON.stringify({ sql }))),
        timing,
    );
    if (last.waiting_inputs === undefined || allowWaiting === true) return rows;
    const lack =
        `the answer lacks acknowledged inputs, ${last.waiting_inputs} in all, ` +
        `that wait at parked processes such as ${last.waiting_at ?? ""}`;
    if (typeof allowWaiting !== "function")
        throw new TandemError("unavailable", `${lack}. Resume those and ask again, or set allowWaiting`);
    allowWaiting(lack);
    return rows;
}
