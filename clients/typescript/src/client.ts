// A client for browsers and Node. Each input is applied once and in order for its process, and each record is seen
// once, whichever boxes fail. Every failure is a TandemError.
import type { Token } from "./token.js";
import { Boxes, type Timing } from "./boxes.js";
import { type ConsumeOptions, Consumer } from "./consumer.js";
import { TandemError } from "./error.js";
import { parseJson, stringifyInput } from "./json.js";
import { Outputs } from "./output.js";
import { Positions } from "./positions.js";
import { query, type QueryOptions } from "./query.js";
import { scan, type ScannedMail, type ScannedState, type ScanOptions } from "./scan.js";
import { Sender } from "./sender.js";
import type {
    AnyTypes,
    ClusterHistory,
    Listing,
    ListOptions,
    OutputRecord,
    Process,
    ProcessType,
    Status,
} from "./types.js";

/** The contents of cluster.json will do. */
export interface Access {
    endpoints: readonly string[];
    token: Token;
}

export interface ClientOptions extends Partial<Timing> {
    /** How many inputs may await their outcome. Beyond it, `send` rejects. */
    window?: number;
    /** With an admin's token, a cluster that is held saves the inputs, and runs them first at its release. */
    evenIfHeld?: boolean;
}

export interface SendOptions {
    /**
     * Names the input at its process. For 24 hours, an input with that key is applied once, even if the program restarts
     * and sends it again. The repeat gets the first outcome, and a different message under the key is refused.
     */
    key?: string;
}

/** A key that is lost on its way here, as `undefined` from a misspelt member, would cost exactness without a sign. */
function keyIn(options: SendOptions): string | undefined {
    const given: unknown = options;
    if (typeof given !== "object" || given === null || Object.keys(given).some((name) => name !== "key")) {
        throw new TandemError("refused", "options: expected an object with only the member key");
    }
    if (!("key" in given)) return undefined;
    if (typeof given.key === "string" && /^\P{Cs}+$/u.test(given.key)) return given.key;
    throw new TandemError("refused", "key: expected text that is not empty");
}

/** Returns its type and key. Half a surrogate pair is no character, and has no UTF-8. */
function checkName(process: string): [string, string] {
    const [, type, key] = /^([^/\p{Cs}]+)\/(\P{Cs}+)$/u.exec(process) ?? [];
    if (type === undefined || key === undefined) throw new TandemError("refused", `expected TYPE/KEY, got ${process}`);
    return [type, key];
}

function pathOf(process: string): string {
    const [type, key] = checkName(process);
    // fetch would take these for steps in the path, even if they were escaped.
    if ([type, key].some((part) => part === "." || part === "..")) {
        throw new TandemError("refused", `a URL cannot name ${process}`);
    }
    return `/v1/processes/${encodeURIComponent(type)}/${encodeURIComponent(key)}`;
}

/** `Types` goes from each process type's name to its state, inputs and outputs. It is checked only when compiling. */
export class Client<Types extends Record<keyof Types, ProcessType> = AnyTypes> {
    private readonly boxes: Boxes;
    private readonly sender: Sender;
    private readonly outputs: Outputs;
    private readonly positions: Positions;
    private readonly window: number;
    private pending = 0;

    constructor(access: Access, options: ClientOptions = {}) {
        const { heartbeatMs = 30, silenceMs = 1000, patienceMs = 30_000, window = 100_000 } = options;
        for (const [name, value] of Object.entries({ heartbeatMs, silenceMs, patienceMs, window })) {
            if (!(value > 0)) throw new TandemError("refused", `${name}: expected a number above zero`);
        }
        this.boxes = new Boxes(access.endpoints, access.token, { heartbeatMs, silenceMs, patienceMs });
        this.sender = new Sender(this.boxes, options.evenIfHeld ?? false);
        this.outputs = new Outputs(this.boxes);
        this.positions = new Positions(this.boxes);
        this.window = window;
    }

    /** The name under which the cluster remembers this client's numbers. It is replaced after a week. */
    get producer(): string {
        return this.sender.producer.latest.name;
    }

    /** Resolves once the input is on three disks. Inputs that are not awaited one by one travel in batches. */
    async send<Type extends keyof Types & string, Message extends keyof Types[Type]["inputs"] & string>(
        process: `${Type}/${string}`,
        message: Message,
        body: Types[Type]["inputs"][Message],
        options: SendOptions = {},
    ): Promise<void> {
        await this.submit(process, message, body, options, false);
    }

    /** Like `send`, and resolves with the handler's reply, if any. Later inputs to the process wait for it. */
    ask<Type extends keyof Types & string, Message extends keyof Types[Type]["inputs"] & string>(
        process: `${Type}/${string}`,
        message: Message,
        body: Types[Type]["inputs"][Message],
        options: SendOptions = {},
    ): Promise<unknown> {
        return this.submit(process, message, body, options, true);
    }

    /** The process with its state, or undefined if it is not running. */
    async inspect<Type extends keyof Types & string>(
        process: `${Type}/${string}`,
    ): Promise<Process<Types[Type]["state"]> | undefined> {
        try {
            return (await this.get(pathOf(process))) as Process<Types[Type]["state"]>;
        } catch (error) {
            if (error instanceof TandemError && error.status === 404) return undefined;
            throw error;
        }
    }

    /** The output after a record's number. Without `after`, it has all that is emitted once the promise has resolved. */
    async follow<Type extends keyof Types & string>(
        process: `${Type}/${string}`,
        { after, era = 0, signal }: { after?: number; era?: number; signal?: AbortSignal } = {},
    ): Promise<AsyncGenerator<OutputRecord<Types[Type]["outputs"]>, void>> {
        // The box would turn down the whole stream, and every other reader with it.
        for (const [name, value] of Object.entries({ after: after === undefined ? 0 : after, era })) {
            if (Number.isSafeInteger(value) && value >= 0) continue;
            throw new TandemError("refused", `${name}: expected a whole number from a record, got ${value}`);
        }
        checkName(process);
        const records = this.outputs.recordsOf(process, after ?? (await this.positions.of(process)), era, signal);
        return records as AsyncGenerator<OutputRecord<Types[Type]["outputs"]>, void>;
    }

    /** A durable consumer, to loop over with `for await`. With a prefix, it keeps records once this has resolved. */
    consume<Outputs = Record<string, unknown>>(name: string, options: ConsumeOptions = {}): Promise<Consumer<Outputs>> {
        return Consumer.open(this.boxes, name, options);
    }

    /** Every process under the prefix, in no order and all from one cut. It throws if the scan breaks off. */
    scan<State = unknown>(
        prefix?: string,
        options?: ScanOptions & { mail?: false },
    ): AsyncGenerator<ScannedState<State>, void>;
    scan<State = unknown>(
        prefix: string,
        options: ScanOptions,
    ): AsyncGenerator<ScannedState<State> | ScannedMail, void>;
    scan(prefix = "", options: ScanOptions = {}): AsyncGenerator<ScannedState | ScannedMail, void> {
        return scan(this.boxes, prefix, options);
    }

    /** The rows that answer a question in SQL about all processes of one type, from one cut. */
    async query<Row = Record<string, unknown>>(sql: string, options: QueryOptions = {}): Promise<Row[]> {
        return (await query(this.boxes, sql, options)) as Row[];
    }

    async list(options: ListOptions = {}): Promise<Listing> {
        const given = Object.entries(options).filter(([, value]) => value !== undefined && value !== "");
        const parameters = given.map(([name, value]) => `${name}=${encodeURIComponent(String(value))}`);
        return (await this.get(`/v1/processes?${parameters.join("&")}`)) as Listing;
    }

    /** One box's view. If that box is out of touch with the others, the next call asks another. */
    async status(): Promise<Status> {
        const status = (await this.get("/v1/status")) as Status;
        if (!status.in_touch) this.boxes.leave();
        return status;
    }

    /** What has happened since then, in Unix milliseconds on the cluster's clock. */
    async history(sinceMs = 0): Promise<ClusterHistory> {
        return (await this.get(`/v1/history?since_ms=${Math.floor(sinceMs)}`)) as ClusterHistory;
    }

    /** Replaces the boxes to move to. Among those that have not failed, earlier ones are preferred. */
    setEndpoints(endpoints: readonly string[]): void {
        this.boxes.setEndpoints(endpoints);
    }

    /** Ends every stream, and rejects every call that is under way. */
    close(): void {
        this.boxes.close();
    }

    private get(path: string): Promise<unknown> {
        return this.boxes.persist(async (attempt) => parseJson(await attempt.text(path)));
    }

    private async submit(
        process: string,
        type: string,
        body: unknown,
        options: SendOptions,
        wantsReply: boolean,
    ): Promise<unknown> {
        if (this.pending >= this.window) {
            throw new TandemError("unavailable", `${this.window} inputs await their outcome: await some first`);
        }
        const json = `"type":${JSON.stringify(type)},"body":${stringifyInput(body)}`;
        const key = keyIn(options);
        ++this.pending;
        try {
            return await new Promise((resolve, reject) => {
                this.sender.add(process, { json, key, wantsReply, resolve, reject });
            });
        } finally {
            --this.pending;
        }
    }
}
