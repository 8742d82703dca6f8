// The relay load of relay.cpp, in TypeScript. docs/typescript-processes.md says how to run it.
import type { Context, TimeUs, Uint, Uint32, Uint8 } from "tandem";

const metersPerFeeder = 100;
const feedersPerSubstation = 10;
const updatesPerRecord = 32;

interface Update {
    amount: Uint8;
    due: TimeUs;
}
interface Pad {
    bytes: Uint32;
}
interface Audit {}
interface Tally {
    count: Uint;
    sum: Uint;
}
interface Progress {
    count: Uint;
    due: TimeUs;
}

function parentOf(ctx: Context, type: string, children: number): string {
    const [, district = "", number = "0"] = /^(.*?)(\d{1,9})$/.exec(ctx.key()) ?? [];
    return `${type}/${district}${Math.floor(Number(number) / children)}`;
}

class Counting {
    count: Uint = 0;
    sum: Uint = 0;

    add({ amount }: Update): void {
        ++this.count;
        this.sum += amount;
    }

    onAudit(_ctx: Context, _audit: Audit): Tally {
        return { count: this.count, sum: this.sum };
    }
}

export class Meter extends Counting {
    feeder = "";
    padding?: Uint8Array;

    onUpdate(ctx: Context, update: Update): void {
        this.add(update);
        ctx.send((this.feeder ||= parentOf(ctx, "feeder", metersPerFeeder)), update);
    }

    onPad(_ctx: Context, { bytes }: Pad): void {
        if (bytes > 0) this.padding = new Uint8Array(bytes).map(() => Math.random() * 256);
    }
}

export class Feeder extends Counting {
    substation = "";

    onUpdate(ctx: Context, update: Update): void {
        this.add(update);
        ctx.send((this.substation ||= parentOf(ctx, "substation", feedersPerSubstation)), update);
    }
}

export class Substation extends Counting {
    onUpdate(ctx: Context, update: Update): void {
        this.add(update);
        if (this.count % updatesPerRecord === 0) ctx.emit<Progress>({ count: this.count, due: update.due });
    }
}
