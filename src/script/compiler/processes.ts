// Each class that the entry file exports, and that has a handler, is a type of process.
import type TS from "typescript";
import type { ProcessOptions } from "../package/index.js";
import { fieldsRewrittenBy } from "./hooks.js";
import type { Lookalikes } from "./lookalikes.js";
import { Form, Kind, type Method, type OwnTypes, type Part, type ProcessPlan, type TypeId } from "./plan.js";
import type { Shapes } from "./shapes.js";
import { resultsOf, type Source } from "./source.js";
import type { Synonyms } from "./synonyms.js";
import { BuildError, ts } from "./tools.js";
import { mayBeMadeFor, type Received } from "./waits.js";

const isHandler = (member: TS.Symbol): boolean => /^on[A-Z]/.test(member.name) && isMethod(member);
const isHook = (member: TS.Symbol): boolean => /^upgrade($|From)/.test(member.name) && isMethod(member);
const isMethod = (member: TS.Symbol): boolean => (member.flags & ts.SymbolFlags.Method) !== 0;

export class Processes {
    constructor(
        private readonly source: Source,
        private readonly shapes: Shapes,
        private readonly own: OwnTypes,
        private readonly lookalikes: Lookalikes,
        private readonly synonyms: Synonyms,
        private readonly received: Received[],
    ) {}

    findAll(): ProcessPlan[] {
        const { checker, entry, file } = this.source;
        const module = checker.getSymbolAtLocation(entry);
        const exported = module ? checker.getExportsOfModule(module) : [];
        const processes = exported.flatMap((each) => this.process(each.name, this.source.resolve(each)) ?? []);
        if (processes.length > 0) return processes;
        throw new BuildError(
            `${file} exports no class with a handler, such as onReading(ctx: Context, reading: Reading)`,
        );
    }

    private process(exportName: string, symbol: TS.Symbol): ProcessPlan | undefined {
        const node = symbol.valueDeclaration;
        if (!node || !ts.isClassDeclaration(node) || ts.getCombinedModifierFlags(node) & ts.ModifierFlags.Abstract)
            return;
        const instance = this.source.checker.getDeclaredTypeOfSymbol(symbol);
        const statics = this.source.typeOf(symbol);
        const handlers = [
            ...instance
                .getProperties()
                .filter(isHandler)
                .map((member) => this.handler(member, false)),
            ...statics
                .getProperties()
                .filter(isHandler)
                .map((member) => this.handler(member, true)),
        ];
        if (handlers.length === 0) return;
        for (const { name, takes, takesLateReplies } of handlers) {
            const first =
                handlers.find((each) => each.takes === takes && each.takesLateReplies === takesLateReplies)?.name ??
                name;
            if (first !== name)
                this.source.fail(node, `${first} and ${name} both handle ${this.shapes.at(takes).name ?? ""}`);
        }
        let state = this.shapes.root(instance, node);
        if (this.holdsObjects(state)) state = this.withOwn("notes", state, node);
        if (handlers.some((handler) => handler.isAsync)) state = this.withOwn("flows", state, node);
        const options = this.options(statics.getProperty("options"));
        const receives = handlers.some((handler) => handler.isAsync) ? this.receivedBy(instance) : [];
        const taken = [...new Set([...handlers.map(({ takes }) => takes), ...receives])];
        const handled = (name: string): TypeId =>
            taken.find((type) => this.shapes.at(type).name === name) ??
            this.source.fail(node, `its options name the message ${name}, which it has no handler for`);
        const undelivered = taken.filter((type) => type === this.own.undelivered);
        // No handler waits in a process that is not running, so a message that is only received must start none.
        const starters = taken.filter((type) => handlers.some(({ takes }) => takes === type));
        return {
            name: options.name ?? (this.shapes.at(state).name ?? "").toLowerCase(),
            ...{ exportName, state, handlers, receives, partsOfAsks: [] },
            hooks: instance
                .getProperties()
                .filter(isHook)
                .flatMap((member) => this.hooks(member, state)),
            internal: [...(options.internal ?? []).map(handled), ...undelivered],
            startsOn: options.startsOn?.map(handled) ?? (starters.length < taken.length ? starters : []),
            ignoresLate: options.ignoresLate ?? [],
            keepOutputSeconds: Math.ceil((options.keepOutputMs ?? 0) / 1000),
            keepOutputRecords: options.keepOutputRecords,
        };
    }

    private receivedBy(process: TS.Type): TypeId[] {
        const { checker, entry } = this.source;
        const exported = checker.getExportsOfModule(checker.getSymbolAtLocation(entry) as TS.Symbol);
        const classes = exported.map((each) => this.source.resolve(each));
        const its = this.received.filter(({ call }) => mayBeMadeFor(this.source, call, process, classes));
        return [...new Set(its.map(({ type }) => type))];
    }

    private hasField(state: TypeId, name: string): boolean {
        return this.shapes.at(state).parts.some((field) => field.name === name);
    }

    private holdsObjects(state: TypeId): boolean {
        const canBeObject = ({ type }: Part): boolean => {
            const { kind, form, parts } = this.shapes.at(type);
            if (kind === Kind.optional || kind === Kind.variant) return parts.some(canBeObject);
            return kind > Kind.text || form === Form.date;
        };
        return this.shapes.at(state).parts.some(canBeObject);
    }

    /** The notes have the name of the field that 0.6.1 kept the order of keys in, so that a deploy carries that over. */
    private withOwn(kind: "notes" | "keyOrders" | "flows", state: TypeId, node: TS.Node): TypeId {
        const field = kind === "flows" ? kind : "keyOrders";
        const { name, parts, numberedMembers } = this.shapes.at(state);
        const what = field === "flows" ? "waiting handlers" : "notes on objects";
        if (this.hasField(state, field))
            this.source.fail(node, `Tandem keeps ${what} in the field \`${field}\`. Give yours another name`);
        return this.shapes.add({
            kind: Kind.structure,
            name,
            parts: [...parts, { name: field, type: this.own[kind] }],
            numberedMembers,
        });
    }

    private signatureOf(method: TS.Symbol, parameters: number, form: string): [TS.Declaration, TS.Type, TS.Type] {
        const node = method.valueDeclaration as TS.Declaration;
        const [signature, overload] = this.source.typeOf(method).getCallSignatures();
        const last = signature?.parameters[parameters - 1];
        if (!signature || !last || overload || signature.parameters.length > parameters) {
            this.source.fail(node, `write this as ${method.name}(${form})`);
        }
        return [node, this.source.typeOf(last), signature.getReturnType()];
    }

    private handler(method: TS.Symbol, isStatic: boolean): Method {
        const { checker } = this.source;
        const form = `ctx: ${isStatic ? "Flow<Class>" : "Context"}, message: Message`;
        const [node, message, result] = this.signatureOf(method, 2, form);
        const isAsync = (ts.getCombinedModifierFlags(node) & ts.ModifierFlags.Async) !== 0;
        if (isAsync !== isStatic || (!isAsync && result.getSymbol()?.name === "Promise")) {
            const why = "Other events run while it waits, so it reaches the process through ctx.state";
            this.source.fail(
                node,
                `a handler that waits is written \`static async ${method.name}(ctx: Flow<Class>, ...)\`. ${why}`,
            );
        }
        const returned = isAsync ? (checker.getTypeArguments(result as TS.TypeReference)[0] as TS.Type) : result;
        const nothing = ts.TypeFlags.VoidLike | ts.TypeFlags.Never;
        const replies = (returned.isUnion() ? returned.types : [returned]).filter((type) => !(type.flags & nothing));
        if (replies[0] && ts.isMethodDeclaration(node) && !node.type)
            this.lookalikes.requireCertain(returned, resultsOf(node), node, "write the handler's return type");
        if (ts.isMethodDeclaration(node)) {
            this.synonyms.noteHandled(message, node.parameters[1]?.type);
            if (replies[0]) this.synonyms.noteSent(replies[0], node.type);
        }
        const takes = this.shapes.message(message, node);
        return {
            ...{ name: method.name, place: `${method.name} at ${this.source.placeOf(node)}`, isAsync },
            ...{ takes, takesLateReplies: method.name === `onLate${this.shapes.at(takes).name ?? ""}` },
            reply: replies[0] && this.shapes.message(replies.length === 1 ? replies[0] : returned, node),
        };
    }

    /** The earlier class may have had either of Tandem's own fields, which its author does not list. All are tried. */
    private hooks(method: TS.Symbol, state: TypeId): Method[] {
        const [node, earlierType, result] = this.signatureOf(method, 1, "earlier: EarlierState");
        if (!(result.flags & ts.TypeFlags.VoidLike))
            this.source.fail(node, "a hook sets the fields of `this`, and returns nothing");
        const earlier = this.shapes.root(earlierType, node);
        const forms = [earlier];
        if (!this.hasField(earlier, "keyOrders"))
            forms.push(this.withOwn("keyOrders", earlier, node), this.withOwn("notes", earlier, node));
        forms.push(...forms.map((form) => this.withOwn("flows", form, node)));
        if (forms.some((form) => this.shapes.storeAlike(form, state))) {
            const why = "so the hook would run at every deploy. Rename the field whose meaning changed";
            this.source.fail(node, `the earlier state has the same fields as this one, ${why}`);
        }
        const place = `${method.name} at ${this.source.placeOf(node)}`;
        const rewrittenFields = fieldsRewrittenBy(node as TS.MethodDeclaration, this.shapes, earlier, state);
        return forms.map((takes) => ({ name: method.name, place, takes, rewrittenFields }));
    }

    private options(property: TS.Symbol | undefined): ProcessOptions {
        const node = property?.valueDeclaration;
        if (!node) return {};
        const options =
            ts.isPropertyDeclaration(node) && node.initializer ? this.constant(node.initializer) : undefined;
        const isCount = (value: unknown): boolean => Number.isSafeInteger(value) && Number(value) >= 0;
        const checks: Record<string, ((value: unknown) => boolean) | undefined> = {
            name: (value) => typeof value === "string",
            ignoresLate: (value) => Array.isArray(value) && value.every((name) => typeof name === "string"),
            ...{ startsOn: Array.isArray, internal: Array.isArray, keepOutputMs: isCount, keepOutputRecords: isCount },
        };
        const wrong = Object.entries(options ?? { options }).find(([name, value]) => !checks[name]?.(value));
        if (wrong) this.source.fail(node, `${wrong[0]} does not fit ProcessOptions`);
        return options as ProcessOptions;
    }

    private constant(node: TS.Node): unknown {
        if (ts.isStringLiteralLike(node)) return node.text;
        if (ts.isNumericLiteral(node)) return Number(node.text);
        if (ts.isArrayLiteralExpression(node)) return node.elements.map((element) => this.constant(element));
        if (ts.isBinaryExpression(node) && node.operatorToken.kind === ts.SyntaxKind.AsteriskToken) {
            return Number(this.constant(node.left)) * Number(this.constant(node.right));
        }
        if (ts.isObjectLiteralExpression(node) && node.properties.every(ts.isPropertyAssignment)) {
            const entries = node.properties.map((each) => [
                (each.name as TS.Identifier).text,
                this.constant((each as TS.PropertyAssignment).initializer),
            ]);
            return Object.fromEntries(entries);
        }
        return this.source.fail(node, "write a process's options as literals, or as products such as 24 * 3_600_000");
    }
}
