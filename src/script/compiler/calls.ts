// Finds the program's calls of "tandem". Types are gone at run time, so each call gets its types as further arguments.
import type TS from "typescript";
import { typeMark, type Plan, type TypeId } from "./plan.js";
import type { Shapes } from "./shapes.js";
import { forEachNode, type Source } from "./source.js";
import { ts } from "./tools.js";
import { requireNothingLeavesState } from "./writes.js";

export class Calls {
    readonly sendable = new Set<TypeId>();
    readonly emitted = new Set<TypeId>();
    readonly replies = new Set<TypeId>();
    /** The results of `ctx.state`. */
    readonly results = new Set<TypeId>();
    readonly tables: Plan["tables"] = [];
    readonly services: Plan["services"] = [];
    readonly messageHooks: Plan["messageHooks"] = [];
    readonly scratchPackages = new Map<string, TS.Node>();
    readonly used = new Set<string>();

    constructor(
        private readonly source: Source,
        private readonly shapes: Shapes,
    ) {
        for (const file of source.files) {
            forEachNode(file, (node) => {
                if (ts.isCallExpression(node)) this.visit(node);
            });
        }
    }

    private visit(call: TS.CallExpression): void {
        const signature = this.source.checker.getResolvedSignature(call);
        const declaration = signature?.declaration;
        if (!signature || !declaration || !this.source.isTandems(declaration)) return;
        const name = ts.getNameOfDeclaration(declaration)?.getText() ?? "";
        this.used.add(name);
        const added = this.argumentsFor(name, call, signature);
        if (added.length > 0) this.source.insert(call.getSourceFile(), call.arguments.pos, `${added.join(", ")}, `);
    }

    private argumentsFor(name: string, call: TS.CallExpression, signature: TS.Signature): (number | string)[] {
        const { checker } = this.source;
        const typeOf = (parameter: string): TS.Type | undefined => {
            const symbol = signature.parameters.find((each) => each.name === parameter);
            return symbol && checker.getTypeOfSymbolAtLocation(symbol, call);
        };
        const mark = (type: TS.Type, uses: Set<TypeId>): number => {
            const id = this.shapes.message(type, call);
            uses.add(id);
            return typeMark + id;
        };
        const [message, record, hook] = [typeOf("message"), typeOf("record"), typeOf("hook")];
        const result = signature.getReturnType();
        if (message && name === "ask")
            return [mark(message, this.sendable), mark(this.argumentOf(result), this.replies)];
        if (message) return [mark(message, this.sendable)];
        if (record) return [mark(record, this.emitted)];
        if (hook) return [this.addMessageHook(call, hook)];
        if (name === "state") return [this.resultOfState(call, result)];
        if (name === "table" && typeOf("name")) return [typeMark + this.addTable(call, this.argumentOf(result))];
        if (name === "service") this.addService(call);
        if (name === "scratchPackage") this.scratchPackages.set(this.declaredName(call), call);
        return [];
    }

    private addService(call: TS.CallExpression): void {
        const [request, reply] = (call.typeArguments ?? []).map((argument) =>
            this.shapes.message(this.source.checker.getTypeFromTypeNode(argument), call),
        );
        if (request === undefined || reply === undefined) this.source.fail(call, "write service<Request, Reply>(name)");
        this.services.push({ name: this.declaredName(call), request, reply });
    }

    private argumentOf(generic: TS.Type): TS.Type {
        return this.source.checker.getTypeArguments(generic as TS.TypeReference)[0] as TS.Type;
    }

    private resultOfState(call: TS.CallExpression, result: TS.Type): number | "null" {
        requireNothingLeavesState(this.source, call);
        const isUnused = ts.isExpressionStatement(call.parent);
        if (isUnused || result.flags & (ts.TypeFlags.VoidLike | ts.TypeFlags.Never)) return "null";
        const id = this.shapes.of(result, { node: call, path: "The result of ctx.state" });
        this.results.add(id);
        return typeMark + id;
    }

    /** A declaration counts whether or not it runs, so it must stand where it always does. */
    private requireTopLevel(call: TS.CallExpression): void {
        const statement = ts.isVariableDeclaration(call.parent) ? call.parent.parent.parent : call.parent;
        if (!ts.isSourceFile(statement.parent)) this.source.fail(call, "declare this at the top level of a file");
    }

    private declaredName(call: TS.CallExpression): string {
        this.requireTopLevel(call);
        const name = this.source.checker.getTypeAtLocation(call.arguments[0] as TS.Node);
        return name.isStringLiteral() ? name.value : this.source.fail(call, "the name must be a constant string");
    }

    private addTable(call: TS.CallExpression, type: TS.Type): TypeId {
        const value = this.shapes.claimName(this.shapes.root(type, call), call);
        this.tables.push({ name: this.declaredName(call), value });
        return value;
    }

    private addMessageHook(call: TS.CallExpression, hook: TS.Type): number {
        this.requireTopLevel(call);
        const signature = hook.getCallSignatures()[0] as TS.Signature;
        const earlierType = this.source.typeOf(signature.parameters[0] as TS.Symbol);
        const earlier = this.shapes.message(earlierType, call);
        return this.messageHooks.push({ earlier, later: this.shapes.message(signature.getReturnType(), call) }) - 1;
    }
}
