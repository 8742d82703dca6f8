// For event_costs.cpp, which sends each type its one message again and again.
import { Store, type Context, type Flow, type Int, type Timer } from "tandem";

interface Small { n: Int }
interface Reading { n: Int; watts: Int; volts: Int; amps: Int; phase: Int; due: Int }

export class TwoFields {
    count: Int = 0;
    sum: Int = 0;

    onSmall(ctx: Context, { n }: Small) {
        ++this.count;
        ctx.send<Small>("twofields/1", { n: (this.sum += n) });
    }
}

export class Meter {
    total: Int = 0;
    watchdog?: Timer;

    onReading(ctx: Context, reading: Reading) {
        this.total += reading.watts;
        ctx.send("meter/1", reading);
        ctx.cancel(this.watchdog);
        this.watchdog = ctx.after<Small>(900_000, { n: 0 });
    }
}

export class MeterWithRing extends Meter {
    ring = new Int32Array(4096);
}

export class MapOf100 {
    entries = new Map<Int, Small>(Array.from({ length: 100 }, (_, n) => [n, { n }]));

    onSmall(_ctx: Context, { n }: Small) { ++this.entries.get(n % 100)!.n; }
}

export class StoreOf100000 {
    entries = new Store<Int, Small>();

    onSmall(_ctx: Context, { n }: Small) {
        if (n < 100) for (let key = n * 1000; key < (n + 1) * 1000; ++key) this.entries.set(key, { n });
        else ++this.entries.get((n * 7919) % 100_000)!.n;
    }
}

export class Async {
    count: Int = 0;

    static async onSmall(ctx: Flow<Async>, { n }: Small) {
        ctx.send<Small>("async/1", { n: ctx.state((process) => (process.count += n)) });
    }
}
