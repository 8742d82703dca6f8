// The structs of plan.hpp, and their field encoding.

export enum Kind {
    boolean,
    signed,
    unsigned,
    floating,
    text,
    array,
    list,
    set,
    map,
    optional,
    tuple,
    structure,
    variant,
}

export enum Form {
    usual,
    bigint,
    date,
    typedArray,
    record,
    store,
    null,
}

export type TypeId = number;
export const typeMark = 0x7a000000;

export interface Part {
    name: string;
    type: TypeId;
}

export interface Shape {
    kind: Kind;
    size?: number;
    /** A struct's name, or a number's unit. */
    name?: string;
    parts: Part[];
    form?: Form;
    choices?: (string | number | boolean)[];
    enumName?: string;
    enumerators?: [name: string, number: number][];
    numberedMembers?: [name: string, number: number][];
    tag?: string;
    keyOrder?: number[];
}

export interface Method {
    name: string;
    place: string;
    takes: TypeId;
    reply?: TypeId;
    isAsync?: boolean;
    takesLateReplies?: boolean;
    /** Of a hook: the fields whose meaning it may change. Only the outline has it. */
    rewrittenFields?: string[];
}

export interface ProcessPlan {
    name: string;
    exportName: string;
    state: TypeId;
    handlers: Method[];
    hooks: Method[];
    partsOfAsks: TypeId[];
    receives: TypeId[];
    internal: TypeId[];
    startsOn: TypeId[];
    ignoresLate: string[];
    keepOutputSeconds: number;
    keepOutputRecords?: number;
}

export interface Origin {
    line: number;
    column: number;
    file: number;
    sourceLine: number;
}

export interface Bundle {
    code: string;
    files: { name: string; package: string; isScratch: boolean; hash: number }[];
    origins: Origin[];
}

export type OwnTypes = Record<
    "timer" | "asker" | "exited" | "undelivered" | "awaited" | "flows" | "keyOrders" | "notes",
    TypeId
>;

export interface Plan {
    shapes: Shape[];
    own: OwnTypes;
    processes: ProcessPlan[];
    sendable: TypeId[];
    emitted: TypeId[];
    onlyReplies: TypeId[];
    tables: { name: string; value: TypeId }[];
    services: { name: string; request: TypeId; reply: TypeId; isHarmless: boolean }[];
    messageHooks: { earlier: TypeId; later: TypeId }[];
    readsCaller: boolean;
    usesSignals: boolean;
    deletesProperties: boolean;
}

class Writer {
    readonly bytes: number[] = [];

    constructor(private readonly shapes: Shape[]) {}

    unsigned = (number: number | bigint): void => {
        let rest = BigInt(number);
        for (; rest >= 0x80n; rest >>= 7n) this.bytes.push(Number(rest & 0x7fn) | 0x80);
        this.bytes.push(Number(rest));
    };

    signed = (number: number): void => this.unsigned(number < 0 ? -2n * BigInt(number) - 1n : 2n * BigInt(number));
    flag = (flag: boolean | undefined): void => this.unsigned(flag ? 1 : 0);
    double = (number: number): void => void this.bytes.push(...new Uint8Array(Float64Array.of(number).buffer));
    text = (text = ""): void => this.list(Buffer.from(text), (byte) => this.bytes.push(byte));

    list<Item>(items: ArrayLike<Item> & Iterable<Item>, write: (item: Item) => void): void {
        this.unsigned(items.length);
        for (const item of items) write(item);
    }

    optional(number: number | undefined): void {
        this.flag(number !== undefined);
        if (number !== undefined) this.unsigned(number);
    }

    /** Numbers in a list keep their full width. */
    types(types: TypeId[]): void {
        this.list(types, (type) => this.bytes.push(...new Uint8Array(Uint32Array.of(type).buffer)));
    }

    /** The value that a field has if nothing has set it: all zeros, unless its type has only one value. */
    initial(type: TypeId, spoilsTag?: string | true): void {
        const { kind, size = 0, parts, choices = [], tag } = this.shapes[type] as Shape;
        let only = choices.length === 1 ? choices[0] : undefined;
        if (spoilsTag === true)
            only = typeof only === "number" ? -1 - only : typeof only === "string" ? "(not given)" : !only;
        if (kind === Kind.text) this.text(only as string | undefined);
        else if (kind === Kind.signed && size > 1) this.signed(Number(only ?? 0));
        else if (kind === Kind.floating && size === 8) this.double(Number(only ?? 0));
        else if (kind === Kind.floating) this.bytes.push(0, 0, 0, 0);
        else if (kind === Kind.structure || kind === Kind.tuple) this.initialFields(parts, spoilsTag);
        else this.flag(only === true);
        // No alternative is the default, so the first gets a tag that no reader takes.
        if (kind === Kind.variant) this.initial((parts[0] as Part).type, tag);
    }

    initialFields(fields: Part[], spoilsTag?: string | true): void {
        if (fields.length === 0) this.flag(false);
        for (const { name, type } of fields)
            if (this.shapes[type]?.form !== Form.store) this.initial(type, name === spoilsTag || undefined);
    }

    /** Writes as a string whatever `write` writes, unless it is all zeros and may be left out. */
    nested(write: (writer: Writer) => void, omitsZeros: boolean): void {
        const inner = new Writer(this.shapes);
        write(inner);
        this.list(omitsZeros && inner.bytes.every((byte) => byte === 0) ? [] : inner.bytes, (byte) =>
            this.bytes.push(byte),
        );
    }

    shape = (shape: Shape): void => {
        const {
            kind,
            size,
            name,
            parts,
            form,
            choices = [],
            enumName,
            enumerators = [],
            numberedMembers = [],
            tag,
        } = shape;
        this.unsigned(kind);
        this.unsigned(size ?? 0);
        this.text(name);
        this.list(parts, (part) => {
            this.text(part.name);
            this.unsigned(part.type);
            this.nested((inner) => (kind === Kind.structure ? inner.initial(part.type) : undefined), true);
        });
        this.unsigned(form ?? Form.usual);
        this.list(kind === Kind.text ? [] : choices.map(Number), this.double);
        this.list(kind === Kind.text ? choices.map(String) : [], this.text);
        this.text(choices.map((choice) => JSON.stringify(choice)).join(" or "));
        this.text(enumName);
        for (const members of [enumerators, numberedMembers]) {
            this.list(members, ([member, number]) => {
                this.text(member);
                this.signed(number);
            });
        }
        this.text(tag);
        this.types(shape.keyOrder ?? []);
    };

    method = (method: Method): void => {
        this.text(method.name);
        this.text(method.place);
        this.unsigned(method.takes);
        this.optional(method.reply);
        this.flag(method.isAsync);
        this.flag(method.takesLateReplies);
    };

    process = (process: ProcessPlan): void => {
        this.text(process.name);
        this.unsigned(process.state);
        this.list(process.handlers, this.method);
        this.list(process.hooks, this.method);
        for (const types of [process.partsOfAsks, process.receives, process.internal, process.startsOn])
            this.types(types);
        this.list(process.ignoresLate, this.text);
        this.unsigned(process.keepOutputSeconds);
        this.optional(process.keepOutputRecords);
    };
}

export function encodePlan(plan: Plan, { code, files, origins }: Bundle): Buffer {
    const out = new Writer(plan.shapes);
    const { timer, asker, exited, undelivered, awaited, flows, keyOrders, notes } = plan.own;
    const numbers = (...each: number[]): void => each.forEach((number) => out.unsigned(number));
    out.list(plan.shapes, out.shape);
    numbers(timer, asker, exited, undelivered, awaited, flows, notes, keyOrders);
    out.list(plan.processes, out.process);
    out.types(plan.sendable);
    out.types(plan.emitted);
    out.types(plan.onlyReplies);
    out.list(plan.tables, ({ name, value }) => {
        out.text(name);
        out.unsigned(value);
        out.nested((inner) => inner.initial(value), false);
    });
    out.list(plan.services, ({ name, request, reply, isHarmless }) => {
        out.text(name);
        numbers(request, reply);
        out.flag(isHarmless);
    });
    out.list(plan.messageHooks, ({ earlier, later }) => numbers(earlier, later));
    out.flag(plan.readsCaller);
    out.flag(plan.usesSignals);
    out.flag(plan.deletesProperties);
    out.text(code);
    out.list(files, (file) => {
        out.text(file.name);
        out.text(file.package);
        out.flag(file.isScratch);
        out.unsigned(file.hash);
    });
    out.list(origins, ({ line, column, file, sourceLine }) => numbers(line, column, file, sourceLine));
    return Buffer.from(out.bytes);
}
