import { Store, upgradeMessage, type Context, type Int } from "tandem";

interface Reading { wattHours: Int }
interface Delay { wattHours: Int }

export class Meter {
    total: Int = 0;
    status: "new" | "used" = "new";
    days = new Store<string, Int>();

    onDelay(ctx: Context, { wattHours }: Delay) {
        ctx.after<Reading>(60_000, { wattHours });
    }
    onReading(_ctx: Context, reading: Reading) {
        this.total += reading.wattHours;
        this.status = "used";
        this.days.set("monday", 1);
    }
}
