import type { Context, Int } from "tandem";

enum Band { Day, Night }
enum Alarm { Low = 10, High }
enum Bits { One = 1 << 0, Two = 1 << 1 }
interface Use { band: Band }

export class Meter {
    used: Partial<Record<Band, Int>> = {};
    onUse(_ctx: Context, { band }: Use) { this.used[band] = 7; }
}
