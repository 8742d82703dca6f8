import type { Asker, Context, Exited, Flow, Int, ProcessOptions, Timer, Undelivered } from "tandem";

interface Install {}
interface Start {}
interface Stop {}
interface Tick { kind: string }
interface Note { text: string }
interface Later {}
interface Answer { asker: Asker }
interface Retire {}

export class SmartMeter {
    static options: ProcessOptions = { name: "meter", startsOn: ["Install"], internal: ["Retire"], keepOutputMs: 24 * 3_600_000 };

    onInstall(ctx: Context, _install: Install) {
        console.log("installed", ctx.key(), { big: 1n, set: new Set([2]) });
    }
    onNote(ctx: Context, { text }: Note) {
        if (text === "") return ctx.refuse("say something");
        ctx.emit<Note>({ text: `${ctx.self()} heard ${text} from ${ctx.sender()}` });
    }
    onRetire(ctx: Context, _retire: Retire) {
        ctx.exit();
    }
}

export class Echo {
    static async onLater(ctx: Flow<Echo>, _later: Later): Promise<Note> {
        const before = [ctx.self(), ctx.key(), ctx.sender(), ctx.caller()].join();
        await ctx.sleep(1);
        const after = ctx.state((_, inner) => [inner.self(), inner.key(), inner.sender(), inner.caller()].join());
        return { text: `${before} ${after}` };
    }
}

export class Desk {
    ticker: Timer | null = null;
    ticks: string[] = [];
    count: Int = 0;

    onStart(ctx: Context, _start: Start) {
        this.ticker = ctx.every<Tick>(1000, { kind: "every" });
        ctx.cancel(ctx.after<Tick>(100, { kind: "cancelled" }));
        ctx.after<Tick>(200, { kind: "after" });
        ctx.at<Tick>(new Date(ctx.now() + 500), { kind: "at" });
        ctx.afterDelivered<Tick>(Date.now() + 1500, { kind: "delivered" });
    }
    onTick(ctx: Context, { kind }: Tick) {
        this.ticks.push(kind);
        if (kind === "every" && ++this.count === 3) ctx.cancel(this.ticker);
    }
    onNote(ctx: Context, note: Readonly<Note>) {
        ctx.broadcast("meter/", note);
        ctx.send("meter/absent", note);
    }
    onUndelivered(ctx: Context, { name }: Undelivered) {
        ctx.emit<Note>({ text: `${name} is absent` });
    }
    onStop(ctx: Context, _stop: Stop) {
        ctx.watch("meter/1");
        ctx.send<Retire>("meter/1", {});
    }
    onExited(ctx: Context, { name }: Exited) {
        ctx.emit<Note>({ text: `${name} has exited` });
    }
    onLater(ctx: Context, _later: Later) {
        ctx.after<Answer>(300, { asker: ctx.defer() });
    }
    onAnswer(ctx: Context, { asker }: Answer) {
        const berlin = ctx.zone("Europe/Berlin");
        const noon = berlin.toUtc(Date.UTC(2027, 6, 1, 12));
        ctx.replyTo<Note>(asker, { text: `${new Date(noon).toISOString()} ${berlin.offsetAt(noon)}` });
    }
}
