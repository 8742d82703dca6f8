import { scratch, table, type Flow } from "tandem";
// Imports.
declare const toll: () => number, rates: Terms, settings: Terms, named: { all: Set<number> }, taxes: { tax(): number; Duty: new () => { due(): number } };

interface Hold { way: string }
interface Terms { fee: number }
type Change = (account: Account) => void;

enum Deposit { usual = 101 }
enum Reason { debt, fraud }
const prices = { fee: 101, unused: 1 };
const plans = [{ fee: 101 }];
const filled = new Map<string, number>();
filled.set("fee", 101);
const steps: Change[] = [];
steps.push((account) => (account.balance -= prices.fee));
const limits = table<Terms>("limits");

const update = (ctx: Flow<Account>, change: Change) => { ctx.state((account) => change(account)); };
const take = (ctx: Flow<Account>, terms: Terms, handle = limits) => {
    ctx.state((account, plain) => (account.balance -= terms.fee + plain.table(handle).fee));
};
function charge(account: Account) { account.balance -= prices.fee; }
const chargeOf = (terms: Terms): Change => (account) => { account.balance -= terms.fee; };
const made = chargeOf({ fee: 101 });
class Fees {
    static all: Record<string, number> = {};
    static get() { return this.all.fee!; }
}
Fees.all.fee = 101;
class Plan { fee = 101; }
class Gold extends Plan {}
class Flat { cost() { return 101; } }
const rules: { cost: () => number }[] = [new Flat()];
class Silver { fee: number; constructor() { this.fee = prices.fee; } }
class Bronze { static levy() { return 101; } }
class Coin { valueOf() { return 101; } }
abstract class Tariff<Use> { abstract of(use: Use): number; twice(use: Use) { return 2 * this.of(use); } }
class Night extends Tariff<string> { of(_: string) { return 101; } }
class Truck { axles = 3; toll() { return 900; } }
class Van { seats = 3; toll() { return 101; } }
class Bare { fee = 1; }
class Zone { static fee = 1; own() { return (this.constructor as typeof Zone).fee; } }
class City extends Zone { static fee = 101; }
const taxed = <Base extends new (...all: any[]) => Terms>(base: Base) => class extends base { vat = 101; };
class Taxed extends taxed(Bare) {}
const kinds = { gold: Gold, silver: Silver };
const open = (ctx: Flow<Account>, Kind: new () => Terms) => { ctx.state((account) => (account.balance -= new Kind().fee)); };
const levy = (ctx: Flow<Account>, kind: { levy(): number }) => { ctx.state((account) => (account.balance -= kind.levy())); };
const pay = (ctx: Flow<Account>, cost: () => number) => { ctx.state((account) => (account.balance -= cost())); };
const caches = [{ costs: scratch(new Map<string, number>()) }];
function remember(costs: Map<string, number>, way: string) { costs.set(way, 1); }
const sum = (all: Iterable<number>) => [...all].reduce((one, other) => one + other, 0);
const levies = (): [string, number][] => (prices.fee % 2 ? [] : [["levy", 5]]);

const ways: Record<string, (ctx: Flow<Account>) => unknown> = {
    "a constant behind a wrapper": (ctx) => update(ctx, (account) => { account.balance -= prices.fee; }),
    "a method behind a wrapper": (ctx) => update(ctx, (account) => (account.balance -= account.fee())),
    "an enumerator behind a wrapper": (ctx) => update(ctx, (account) => (account.balance -= Deposit.usual)),
    "a JSON file behind a wrapper": (ctx) => update(ctx, (account) => (account.balance -= rates.fee)),
    "a constant of a function that was passed by name": (ctx) => update(ctx, charge),
    "a constant of a function in a list": (ctx) => ctx.state((account) => steps.forEach((step) => step(account))),
    "an object that was passed to a helper": (ctx) => plans.forEach((plan) => take(ctx, plan)),
    "the argument of a factory": (ctx) => update(ctx, made),
    "a static field of this": (ctx) => ctx.state((account) => (account.balance -= Fees.get())),
    "a static field that is unpacked": (ctx) => ctx.state((account) => { const { all } = Fees; account.balance -= all.fee!; }),
    "an inherited field": (ctx) => ctx.state((account) => (account.balance -= new Gold().fee)),
    "a method behind a property": (ctx) => ctx.state((account) => (account.balance -= rules[0]!.cost())),
    "a class in a table": (ctx) => ctx.state((account) => (account.balance -= new kinds["silver"]().fee)),
    "a class that was passed to a helper": (ctx) => open(ctx, Gold),
    "a static method of such a class": (ctx) => levy(ctx, Bronze),
    "a method that the language calls": (ctx) => ctx.state((account) => (account.balance -= Number(new Coin()))),
    "a package that a package uses": (ctx) => ctx.state((account) => (account.balance -= taxes.tax())),
    "a package's function that is also a namespace": (ctx) => ctx.state((account) => (account.balance -= toll())),
    "a method that the process inherits from a package": (ctx) => ctx.state((account) => (account.balance -= account.due())),
    "a package behind a wrapper": (ctx) => update(ctx, (account) => (account.balance -= taxes.tax())),
    "a package's function that was passed by name": (ctx) => pay(ctx, taxes.tax),
    "a method of a package's object": (ctx) => {
        const duty = new taxes.Duty();
        ctx.state((account) => (account.balance -= duty.due()));
    },
    "an override of a generic class": (ctx) => ctx.state((account) => (account.balance -= new Night().twice(""))),
    "a method of a union": (ctx) => ctx.state((account) => (account.balance -= (account.balance ? new Truck() : new Van()).toll())),
    "a method that is looked up": (ctx) => ctx.state((account) => (account.balance -= account["fee"]())),
    "a getter that is unpacked": (ctx) => ctx.state(({ deposit }) => deposit),
    "an enumerator that is looked up": (ctx) => ctx.state((account) => (account.balance -= Deposit["usual"])),
    "a static field of a subclass": (ctx) => [new City()].map((zone) => ctx.state((account) => (account.balance -= zone.own()))),
    "a mixin": (ctx) => ctx.state((account) => (account.balance -= new Taxed().vat)),
    "an enumerator in a sum": (ctx) => ctx.state((account) => (account.balance -= 5 * Reason.fraud)),
    "an export that is looked up": (ctx) => ctx.state((account) => (account.balance -= sum(named["all"]))),
    "a JSON file": (ctx) => ctx.state((account) => (account.balance -= rates.fee)),
    "a default export": (ctx) => ctx.state((account) => (account.balance -= settings.fee)),
    "a Map that the top level fills": (ctx) => ctx.state((account) => (account.balance -= filled.get("fee")!)),
    "a Set of another file": (ctx) => ctx.state((account) => (account.balance -= sum(named.all))),
    "the entries of a Record": (ctx) => {
        const entries = levies(), charges = Object.fromEntries(entries);
        ctx.state((account) => (account.balance -= sum(Object.values(charges))));
    },
    "the entries of a Map": (ctx) => {
        const entries = levies(), charges = new Map(entries);
        ctx.state((account) => (account.balance -= sum(charges.values())));
    },
    "whether a field is defined": (ctx) => {
        const price = { discount: levies().length > 0 ? undefined : 5 };
        ctx.state((account) => (account.balance += price.discount ?? 0));
    },
    "the number of an enumerator that was thrown": (ctx) => {
        try { ctx.state(() => { throw { reason: Reason.debt }; }); } catch {}
    },
};

export class Account extends taxes.Duty {
    balance = 0;
    get deposit() { return 101; }
    fee() { return 101; }

    static async onHold(ctx: Flow<Account>, { way }: Hold): Promise<void> {
        ways[way]!(ctx);
        for (const cache of caches) ctx.state(() => { remember(cache.costs, way); });
        await ctx.sleep(3_600_000);
    }
}
