// A handler stores an object that has no id, another event meddles with the process, and the handler changes its object.
import { Store, type Context, type Flow, type Int } from "tandem";

interface Try { what: string }
interface Meddle { what: string }
interface Job { ref: string; status: string; tries: Int }
type Update = (ctx: Flow<Desk>, job: Job, notes: string[]) => unknown;

const pay: Update = (_, job) => (job.status = "paid");
const retry = (desk: Desk) => desk.jobs[1]!.tries++;
const hold = (desk: Desk) => (desk.jobs[1]!.status = "held");

const cases: Record<string, [(desk: Desk) => unknown, Update]> = {
    "lost beside another field": [retry, pay],
    "lost in a list": [(desk) => desk.notes.push("other"), (_, __, notes) => notes.push("own")],
    "lost after a look": [hold, (ctx, job) => { ctx.state((desk) => desk.jobs[1]!.status); job.status = "paid"; }],
    "lost before a count": [hold, (ctx, job) => { job.status = "paid"; ctx.state((desk) => desk.jobs[1]!.tries++); }],
    "lost before an addition": [retry, (ctx, job) => {
        job.status = "paid";
        ctx.state((desk) => desk.jobs.push({ ref: "c", status: "new", tries: 0 }));
    }],
    "lost beside a twin": [(desk) => desk.jobs.push({ ref: "b", status: "paid", tries: 0 }), pay],
    "lost within an item": [() => 0, (ctx, job) => {
        const [own, twin] = [{ ...job }, { ...job, status: "paid" }];
        ctx.state((desk) => { desk.done.push({ job: twin, at: 1 }, { job: own, at: 2 }); });
        ctx.state((desk) => desk.done[0]!.job.tries = 0);
        own.status = "paid";
    }],
    "lost after a move to a Store": [() => 0, (ctx) => {
        const bill = { id: "x", isPaid: false };
        ctx.state((desk) => desk.open.set(bill.id, bill));
        ctx.state((desk) => { desk.sent.set("x", desk.open.get("x")!); desk.open.delete("x"); });
        bill.isPaid = true;
    }],
    "copied and dropped by the other": [(desk) => desk.past.push({ ...desk.jobs.pop()! }), pay],
    "changed in both after a move": [(desk) => desk.done.push({ job: desk.jobs.pop()!, at: 5 }), (ctx, job) => {
        job.status = "paid";
        ctx.state((desk) => (desk.done[0]!.job.status = "paid"));
    }],
    "dropped by the other": [(desk) => desk.jobs.pop(), pay],
    "changed in both": [retry, (ctx, job) => { job.status = "paid"; ctx.state((desk) => (desk.jobs[1]!.status = "paid")); }],
    "left alone on purpose": [hold, (ctx, job) => {
        job.status = "paid";
        ctx.state((desk) => { for (const each of desk.jobs) if (each.status !== "held") each.status = "paid"; });
    }],
    "added to both lists": [(desk) => desk.notes.push("other"), (ctx, _, notes) => {
        notes.push("own");
        ctx.state((desk) => desk.notes.push("own"));
    }],
    "replaced by the handler": [retry, (ctx, _, notes) => { ctx.state((desk) => { desk.notes = []; }); notes.push("own"); }],
};

export class Desk {
    jobs: Job[] = [{ ref: "a", status: "new", tries: 0 }];
    notes: string[] = [];
    done: { job: Job; at: Int }[] = [];
    past: Job[] = [];
    open = new Store<string, { id: string; isPaid: boolean }>();
    sent = new Store<string, { id: string; isPaid: boolean }>();

    static async onTry(ctx: Flow<Desk>, { what }: Try): Promise<Try> {
        const job = { ref: "b", status: "new", tries: 0 }, notes = ["first"];
        ctx.state((desk) => { desk.jobs.push(job); desk.notes = notes; });
        ctx.send<Meddle>(ctx.self(), { what });
        await ctx.sleep(1000);
        cases[what]![1](ctx, job, notes);
        return { what };
    }
    onMeddle(_: Context, { what }: Meddle) { cases[what]![0](this); }
}
