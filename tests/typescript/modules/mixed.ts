import type { Context, Flow, Int, Int32, Timer } from "tandem";

enum Phase { one, three }
interface Usage { meter: string; watts: Int32; phase: Phase; samples: number[] }
interface Sum { watts: Int }
interface Reading { watts: Int32 }
interface Silence {}

export class Desk {
    static async onReading(ctx: Flow<Desk>, { watts }: Reading): Promise<Sum> {
        return ctx.ask<Usage, Sum>("feeder/1", { meter: ctx.self(), watts, phase: Phase.three, samples: [1.5] }, 1000);
    }
}

class Meter {
    total: Int = 0;
    watchdog?: Timer;

    onReading(ctx: Context, { watts }: Reading) {
        this.total += watts;
        ctx.cancel(this.watchdog);
        this.watchdog = ctx.after<Silence>(60_000, {});
    }
    onSilence(ctx: Context, silence: Silence) {
        ctx.emit(silence);
    }
}
