import { service, type Context, type Flow, type Int } from "tandem";

enum Way { card, cash }
interface Payment { cents: Int; way: Way; lines: { text: string }[] }
interface Receipt { id: string }
interface TopUp { cents: Int; note?: string }
interface Reading { wattHours: Int }
interface Invoice { cents: Int }
service<Payment, Receipt>("bank");

const prices = { fee: 5, perKwh: 30 };

interface Rounding { round(cents: number): Int }
class Down implements Rounding { round(cents: number) { return Math.floor(cents); } }
const roundings = new Map<string, Rounding>();
roundings.set("down", new Down());

function feeOf(cents: Int): Int { return Math.min(cents, prices.fee); }
function update(ctx: Flow<Account>, change: (account: Account) => void) { ctx.state((account) => { change(account); }); }

export class Account {
    balance: Int = 500;
    tries: Int = 0;
    total: Int = 0;
    tariff = { name: "day" };

    charge(cents: Int) { this.balance -= roundings.get("down")!.round(cents); }
    onReading(_ctx: Context, { wattHours }: Reading) { this.total += wattHours; }

    static async onTopUp(ctx: Flow<Account>, topUp: TopUp): Promise<void> {
        const cents = topUp.cents;
        const held = { cents };
        const tariff = ctx.state((account) => account.tariff);
        const kwh = ctx.state((account) => account.total) / 1000;
        ctx.state((account) => account.charge(feeOf(held.cents)));
        update(ctx, (account) => account.tries++);
        await ctx.ask<Payment, Receipt>("bank/pay", { cents, way: Way.card, lines: [{ text: "top-up" }] }, 60_000);
        await ctx.sleep(3_600_000);
        ctx.state((account) => { account.balance += cents; });
        ctx.emit<Invoice>({ cents: kwh * prices.perKwh + tariff.name.length });
    }
}
