import assert from "node:assert/strict";
import { test } from "node:test";
import { buildText, read, TestCluster, write } from "./support.js";

test("the test cluster refuses what a gateway would, such as a new union in a timer", async () => {
    const source = read("mixed.ts").replace(/class Desk.*class Meter/s, "class Meter");
    const graded = source.replace("Silence {}", 'Silence { grade: "a" | "b" }').replace("0, {}", '0, { grade: "a" }');
    const [before, after] = await Promise.all([buildText(source), buildText(graded)]);
    const cluster = await TestCluster.start(before);
    await assert.rejects(cluster.deploy(after), /Silence.grade has no default/);
    const numbered = await buildText(graded.replace('"a" | "b"', "1 | 2").replace('"a"', "1"));
    await assert.rejects(cluster.deploy(numbered), /Silence.grade has no default/);
    await cluster.deploy(await buildText(graded.replace('"a" | "b"', "1 | 2 | 3").replace('"a"', "3")), ["Silence"]);
    await assert.rejects(cluster.deploy(numbered), /Silence.grade can no longer be "3"/);
    await cluster.close();
});

test("a message that both languages take is vetted by its receiver's type", async () => {
    const source = read("mixed.ts")
        .replace("meter: string", 'meter: "east" | "west"')
        .replace("ctx.self()", '"east"')
        .replace("export class Desk {", "export class Desk { onUsage(ctx: Context, usage: Usage) { ctx.emit(usage); }");
    const cluster = await TestCluster.start(await buildText(source, "--with", "native.cpp"));
    const usage = { meter: "north", watts: 1, phase: "one", samples: [] };
    assert.deepEqual(await cluster.call("feeder/1", "Usage", usage), { watts: 1 });
    await cluster.submit("desk/1", "Usage", usage);
    const refusal = /an input was refused.*"north"/;
    await assert.rejects(cluster.runUntilSaved(), refusal);
    await cluster.close();
});

test("a type cannot move to TypeScript while it may be owed a reply, and can move back with shared objects", async () => {
    const native = (ask: string): string => `#include <tandem/tandem.hpp>
        struct Buy {}; TANDEM_FIELDS(Buy)
        struct Pay {}; TANDEM_FIELDS(Pay)
        struct Paid {}; TANDEM_FIELDS(Paid)
        struct Order {}; TANDEM_FIELDS(Order)
        struct Shop {
            std::vector<double> open, late;
            void on(tandem::Context& ctx, const Buy&) { ${ask}; }
            void on(tandem::Context&, const Paid&, const Order&) {}
            void on(tandem::Context&, tandem::Timeout, const Order&) {}
        };
        TANDEM_FIELDS(Shop, open, late)
        TANDEM_MODULE(types) { types.process<Shop, Buy, Paid, Order>("shop", tandem::ignoring<tandem::Late<Paid>>); }`;
    write("asking.cpp", native(`ctx.ask("bank/1", Pay{}, std::chrono::minutes(1), Order{})`));
    write("quiet.cpp", native("(void)ctx"));
    const bank = `import type { Context } from "tandem";
        interface Buy {} interface Pay {} interface Paid {} interface Order {}
        export class Bank { onPay(ctx: Context, _: Pay) {} }`;
    const shop = `export class Shop { open: number[] = []; late = this.open;
        onBuy(ctx: Context, _: Buy) { this.late = this.open; } onPaid(ctx: Context, _: Paid) {} onOrder(ctx: Context, _: Order) {} }`;
    const [asking, quiet, moved] = await Promise.all([
        buildText(bank, "--with", "asking.cpp"),
        buildText(bank, "--with", "quiet.cpp"),
        buildText(bank + shop),
    ]);
    const cluster = await TestCluster.start(asking, { boxes: 3 });
    await cluster.submit("shop/1", "Buy");
    await assert.rejects(cluster.deploy(moved), /"shop" can no longer end an ask whose purpose is Order/);
    await cluster.deploy(quiet);
    await assert.rejects(cluster.deploy(moved), /no handler for the timeout of Order/);
    await cluster.runFor(61_000);
    await cluster.deploy(moved);
    await cluster.submit("shop/1", "Buy");
    await cluster.deploy(quiet);
    assert.deepEqual(await cluster.state("shop/1"), { open: [], late: [] });
    await cluster.close();
});

test("a service's request and reply may be messages of both languages, and both may declare it", async () => {
    write(
        "ledger.cpp",
        `#include <tandem/tandem.hpp>
        struct Payment { std::string idempotency_key; }; TANDEM_FIELDS(Payment, idempotency_key)
        struct Receipt { std::string id; }; TANDEM_FIELDS(Receipt, id)
        struct Ledger { std::string id; void on(tandem::Context&, const Receipt& receipt) { id = receipt.id; } };
        TANDEM_FIELDS(Ledger, id)
        TANDEM_MODULE(types) { types.process<Ledger, Receipt>("ledger"); types.service<Payment, Receipt>("bank"); }`,
    );
    const shop = `import { service, type Flow } from "tandem";
        interface Buy {} interface Payment { idempotency_key: string } interface Receipt { id: string }
        service<Payment, Receipt>("bank");
        service<Payment, Receipt>("post");
        export class Shop {
            static async onBuy(ctx: Flow<Shop>, _: Buy): Promise<void> {
                const first = await ctx.ask<Payment, Receipt>("bank/pay", { idempotency_key: "a" }, 60_000);
                const second = await ctx.ask<Payment, Receipt>("post/pay", { idempotency_key: "b" }, 60_000);
                ctx.send<Receipt>("ledger/1", { id: first.id + second.id });
            }
        }`;
    const cluster = await TestCluster.start(await buildText(shop, "--with", "ledger.cpp"), { boxes: 3 });
    for (const id of ["bank", "post"]) await cluster.serve(id, () => ({ id }));
    await cluster.submit("shop/1", "Buy");
    await cluster.runFor(5000);
    assert.deepEqual(await cluster.state("ledger/1"), { id: "bankpost" });
    await cluster.close();
});
