// Writes random workflows that ask, receive, sleep, race, throw, abort and clean up. Each emits every step that it takes.
type Random = (bound: number) => number;

export const workflows = 16;

class Writer {
    #made = 0;

    constructor(private readonly random: Random) {}

    #pick(...choices: (() => string)[]): string {
        return (choices[this.random(choices.length)] as () => string)();
    }

    /** `signals` has the controllers that are in scope. */
    #call(signals: string[]): string {
        const signal = signals[this.random(signals.length + 1)];
        const rest = signal === undefined ? "1e9" : `1e9, { signal: ${signal}.signal }`;
        const ask = (): string => `ctx.ask<Wait, Woken>("gate/" + ctx.key(), { id: id * 1000 + ++asks }, ${rest})`;
        const receive = (): string => `ctx.receive<${this.random(2) === 0 ? "Note" : "Vote"}>(${rest}).then(got)`;
        return this.#pick(ask, ask, receive, receive, () => `ctx.sleep(${rest})`);
    }

    #block(depth: number, signals: string[]): string {
        return Array.from({ length: 1 + this.random(2) }, () => this.#statement(depth, signals)).join("\n");
    }

    #statement(depth: number, signals: string[]): string {
        const name = `s${++this.#made}`;
        const call = (): string => this.#call(signals);
        const inner = (more: string[] = []): string => this.#block(depth - 1, [...signals, ...more]);
        const either = "Promise.race([ctx.receive<Note>(1e9).then(got), ctx.receive<Poll>(1e9).then(got)])";
        const simple = [
            () => `say("${name}", await Promise.all([${either}, ${either}, ${either}]));`,
            () => `say("${name}", await Promise.race([twoNotes(ctx, got), ${call()}]));`,
            () => `say("${name}", await Promise.race([poll(), ${call()}]));`,
            () => `try { await Promise.race([ctx.receive<Note>(1e9).then(got), fail()]); } catch { say("${name}"); }`,
            () => `say("${name}", await ${call()});`,
            () => `say("${name}", await Promise.all([${call()}, ${call()}]));`,
            () => `say("${name}", await Promise.race([${call()}, ${call()}]));`,
            () => `say("${name}", ctx.state((app) => ++app.count));`,
            () => (signals.length === 0 ? "" : `${signals[this.random(signals.length)] ?? ""}.abort();`),
        ];
        if (depth === 0) return this.#pick(...simple);
        const cleaned = (): string =>
            `say("enter ${name}"); try { ${inner()} } finally { say("leave ${name}"); ${inner()} }`;
        return this.#pick(
            ...[this.#pick.bind(this, ...simple), cleaned, cleaned],
            () => `await Promise.all([(async () => { ${inner()} })(), (async () => { ${cleaned()} })()]);`,
            () => `try { ${inner()} } catch (error) { say("caught ${name}", error); ${inner()} }`,
            () => `{ const ${name} = new AbortController();
                const side = (async () => { ${inner([name])} })().catch((error) => say("side ${name}", error));
                try { ${inner([name])} } finally { ${name}.abort(); await side; } }`,
        );
    }

    program(): string {
        const cases = Array.from(
            { length: workflows },
            (_, which) => `if (which === ${which}) { ${this.#block(3, [])} }`,
        );
        return `import { AskError, Cancelled, type Asker, type Context, type Flow, type Int } from "tandem";
interface Begin { which: Int; id: Int } interface Wait { id: Int } interface Wake extends Wait {}
interface Woken { woken: Int } interface Note { note: Int } interface Vote { vote: Int } interface Seen { text: string }
interface Poll { poll: Int }

function fail(): never { throw new Error("at once"); }
async function twoNotes(ctx: Flow<App>, got: (note: Note) => Note): Promise<Note[]> {
    return [got(await ctx.receive<Note>(1e9)), got(await ctx.receive<Note>(1e9))];
}
function show(value: unknown): string {
    if (value instanceof Cancelled) return "cancelled " + value.mayHaveTakenEffect;
    if (value instanceof AskError) return value.kind + " " + value.mayHaveTakenEffect;
    return String(JSON.stringify(value));
}
export class Gate {
    askers = new Map<Int, Asker>();
    onWait(ctx: Context, { id }: Wait) { this.askers.set(id, ctx.defer()); }
    onWake(ctx: Context, { id }: Wake) { ctx.replyTo<Woken>(this.askers.get(id)!, { woken: id }); }
}
export class App {
    count = 0; /* field */
    onVote(ctx: Context, vote: Vote) { ctx.emit<Seen>({ text: "plain " + show(vote) }); }
    onLateWoken(ctx: Context, woken: Woken) { ctx.emit<Seen>({ text: "late " + show(woken) }); }
    static async onBegin(ctx: Flow<App>, { which, id }: Begin): Promise<void> {
        const say = (what: string, value?: unknown) => ctx.emit<Seen>({ text: id + " " + what + " " + show(value) });
        let asks = 0;
        const got = <Message>(message: Message): Message => (say("got", message), message);
        const poll = async () => got(await ctx.receive<Poll>(1e9));
        try { ${cases.join("\n")} } catch (error) { if (!(error instanceof AskError)) throw error; say("ended", error); }
    }
}`;
    }
}

export const generateWorkflows = (random: Random): string => new Writer(random).program();
