import type { Context, Flow, Int, Timer } from "tandem";

export interface Add {
    amount: Int;
}
export interface GetTotal {}
export interface Total {
    total: Int;
}
export interface Idle {}

// Adds up what it is sent, and reports when nothing has come for a minute. Its processes are named "counter/...".
export class Counter {
    total: Int = 0;
    watchdog?: Timer;

    onAdd(ctx: Context, { amount }: Add): Total {
        this.total += amount;
        ctx.emit<Total>({ total: this.total });
        ctx.cancel(this.watchdog);
        this.watchdog = ctx.after<Idle>(60_000, {});
        return { total: this.total };
    }

    onGetTotal(_ctx: Context, _message: GetTotal): Total {
        return { total: this.total };
    }

    onIdle(ctx: Context, idle: Idle): void {
        ctx.emit(idle);
    }
}

export interface Measure {
    counter: string;
    seconds: Int;
}
export interface Growth {
    number: Int;
    amount: Int;
}

// Finds out how much a counter grows in some time. Its handler goes on waiting through failovers and deploys.
export class Survey {
    finished: Int = 0;

    static async onMeasure(ctx: Flow<Survey>, { counter, seconds }: Measure): Promise<void> {
        const before = await ctx.ask<GetTotal, Total>(counter, {}, 60_000);
        await ctx.sleep(seconds * 1000);
        const after = await ctx.ask<GetTotal, Total>(counter, {}, 60_000);
        const number = ctx.state((survey) => ++survey.finished);
        ctx.emit<Growth>({ number, amount: after.total - before.total });
    }
}
