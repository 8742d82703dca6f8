import { AskError, service, type Context, type Flow, type Int } from "tandem";

enum Speed { slow, fast }
interface Add { watts: Int }
interface GetTotal {}
interface Total { watts: Int }
interface Quote { meters: string[]; waitMs: Int; speed: Speed; note?: string }
interface Price { number: Int; cents: Int; missing: Int; waitedMs: Int; isSteady: boolean }
interface Payment { cents: Int }
interface Receipt { id: string }
interface Race {}
interface Outcome { text: string }

service<Payment, Receipt>("bank");

export class Meter {
    watts: Int = 0;

    onAdd(_ctx: Context, { watts }: Add) {
        this.watts += watts;
    }
    onGetTotal(ctx: Context, _get: GetTotal): Total | undefined {
        if (ctx.key() === "odd") ctx.reply<Receipt>({ id: "" });
        return ctx.key().length > 1 ? undefined : { watts: this.watts };
    }
}

async function totalOf(ctx: Flow<Desk>, meter: string): Promise<Int> {
    return (await ctx.ask<GetTotal, Total>(meter, {}, 6000)).watts;
}

export class Desk {
    static options = { ignoresLate: ["Total", "Receipt"] };
    quotes: Int = 0;
    lucky = 0;

    static async onQuote(ctx: Flow<Desk>, quote: Quote): Promise<Price | void> {
        if (quote.meters.length === 0) return ctx.refuse("name a meter");
        const [began, lucky] = [Date.now(), Math.random()];
        const number = ctx.state((desk) => ++desk.quotes);
        ctx.state((desk) => (desk.lucky = lucky));
        ctx.log("quote", number);
        const answers = await Promise.allSettled(quote.meters.map((meter) => totalOf(ctx, meter)));
        await ctx.sleep(quote.waitMs);
        const watts = answers.flatMap((answer) => (answer.status === "fulfilled" ? [answer.value] : []));
        const cents = watts.reduce((sum, one) => sum + one, 0) * 2;
        const isSteady = ctx.state((desk) => desk.lucky === lucky);
        const price = { number, cents, missing: answers.length - watts.length, waitedMs: ctx.now() - began, isSteady };
        ctx.emit<Price>(price);
        return price;
    }

    static async onPayment(ctx: Flow<Desk>, payment: Payment): Promise<Outcome> {
        try {
            return { text: (await ctx.ask<Payment, Receipt>("bank/pay", payment, 15_000)).id };
        } catch (error) {
            return { text: `${(error as AskError).kind} ${error instanceof AskError} ${(error as AskError).message}` };
        }
    }

    static async onRace(ctx: Flow<Desk>, _race: Race): Promise<Outcome> {
        const failures = [];
        // This one is rejected while the handler waits for something else.
        const early = ctx.ask<GetTotal, Total>("meter/odd", {}, 5000);
        const slow = ctx.sleep(60_000).then(() => (ctx.emit<Outcome>({ text: "the loser ended" }), "slow"));
        const winner = await Promise.race([slow, ctx.sleep(1000).then(() => "quick")]);
        try {
            ctx.send<Add>("no name", { watts: 1 });
        } catch (error) {
            failures.push((error as Error).name);
        }
        await ctx.sleep(1);
        await early.catch((error: AskError) => failures.push(error.kind));
        return { text: `${winner} ${failures.join(" ")}` };
    }
}
