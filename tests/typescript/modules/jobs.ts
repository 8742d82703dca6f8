import { AskError, Cancelled, service, type Context, type Flow, type Int } from "tandem";

interface Dispatch {
    timeoutMs: Int;
}
interface Watch {
    pauseMs: Int;
}
interface Poll {}
interface Tell {
    to: string;
}
interface CallOff {}
interface Fixed {
    by: string;
}
interface Book {
    idempotencyKey: string;
}
interface Booked {
    crew: string;
}
interface Note {
    text: string;
}
service<Book, Booked>("crews");

function describe(error: unknown): string {
    if (error instanceof Cancelled) return `cancelled ${String(error.mayHaveTakenEffect)}`;
    if (error instanceof AskError) return `${error.kind} ${String(error.mayHaveTakenEffect)}`;
    throw error;
}

export class Job {
    onLateBooked(ctx: Context, { crew }: Booked): void {
        ctx.emit<Note>({ text: `late ${crew}` });
    }

    onTell(ctx: Context, { to }: Tell): void {
        ctx.send<Fixed>(to, { by: ctx.self() });
    }

    static async onDispatch(ctx: Flow<Job>, { timeoutMs }: Dispatch): Promise<void> {
        const stop = new AbortController();
        const booking = ctx.ask<Book, Booked>("crews/book", { idempotencyKey: ctx.self() }, timeoutMs, stop);
        try {
            await Promise.race([booking, ctx.receive<CallOff>(Infinity).then(() => stop.abort())]);
            ctx.emit<Note>({ text: (await booking).crew });
        } catch (error) {
            ctx.emit<Note>({ text: describe(error) });
        } finally {
            await ctx.sleep(100);
            ctx.emit<Note>({ text: "cleaned" });
        }
    }

    static async onWatch(ctx: Flow<Job>, { pauseMs }: Watch): Promise<void> {
        await ctx.sleep(pauseMs);
        ctx.emit<Note>({ text: await ctx.receive<Fixed>(5000).then(({ by }) => by, describe) });
    }

    static async onPoll(ctx: Flow<Job>, _: Poll): Promise<void> {
        let fixed: Fixed | undefined;
        while (!fixed) fixed = await Promise.race([ctx.receive<Fixed>(60_000), ctx.sleep(300).then(() => undefined)]);
        ctx.emit<Note>({ text: fixed.by });
    }
}
