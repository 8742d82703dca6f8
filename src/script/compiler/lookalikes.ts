// TypeScript's types are structural. Where a Disconnect meets a Connect whose fields it has, as in `a ? one : other`,
// the inferred type is just Connect. A message goes by its type's name, so that type must then be written down.
import type TS from "typescript";
import type { Shapes } from "./shapes.js";
import { forEachNode, resultsOf, withoutWrappers, type Checker, type Source } from "./source.js";
import { ts } from "./tools.js";

/** The expressions that one chooses between, or undefined for any other expression. */
function branchesOf(node: TS.Node): TS.Expression[] | undefined {
    const { QuestionQuestionToken, BarBarToken, AmpersandAmpersandToken } = ts.SyntaxKind;
    if (ts.isConditionalExpression(node)) return [node.whenTrue, node.whenFalse];
    if (!ts.isBinaryExpression(node)) return undefined;
    const { kind } = node.operatorToken;
    if (kind === AmpersandAmpersandToken) return [node.right];
    return kind === QuestionQuestionToken || kind === BarBarToken ? [node.left, node.right] : undefined;
}

function isAssignment(node: TS.Node): node is TS.BinaryExpression {
    const { EqualsToken, QuestionQuestionEqualsToken, BarBarEqualsToken, AmpersandAmpersandEqualsToken } =
        ts.SyntaxKind;
    const kinds = [EqualsToken, QuestionQuestionEqualsToken, BarBarEqualsToken, AmpersandAmpersandEqualsToken];
    return ts.isBinaryExpression(node) && kinds.includes(node.operatorToken.kind);
}

export function writtenTypeOf(declaration: TS.Node | undefined): TS.TypeNode | undefined {
    return (declaration as { type?: TS.TypeNode } | undefined)?.type;
}

export class Lookalikes {
    private readonly checker: Checker;
    /** For each type that may stand for another: that one's name, and where the two meet. */
    private readonly hidden = new Map<TS.Type, { name: string; node: TS.Node }>();
    private readonly compared = new Map<TS.Type, Set<TS.Type>>();
    /** All that has gone into each variable whose type grows with its uses, as that of `let next` or `const all = []`. */
    private readonly collected = new Map<TS.Node, TS.Type[]>();
    private readonly assigned = new Set<TS.Node | undefined>();

    constructor(
        private readonly source: Source,
        private readonly shapes: Shapes,
    ) {
        this.checker = source.checker;
        for (const file of source.files) forEachNode(file, (node) => this.visit(node));
    }

    /** `values` are the expressions from which TypeScript has inferred the message's type. */
    requireCertain(type: TS.Type, values: readonly TS.Node[], node: TS.Node, advice: string): void {
        const [message = type] = this.membersOf(type);
        const other = this.hidden.get(message);
        if (!other || values.every((value) => this.isCertain(value, message, new Set()))) return;
        const [name, place] = [this.shapes.nameOf(message) ?? "", this.source.placeOf(other.node)];
        this.source.fail(
            node,
            `this would go as ${name} even if it is ${other.name}, since TypeScript takes one for the other at ` +
                `${place}. Give each message a call of its own. If ${name} is always meant, ${advice}`,
        );
    }

    private typeAt = (node: TS.Node): TS.Type => this.checker.getTypeAtLocation(node);

    private declarationOf(node: TS.Node): TS.Declaration | undefined {
        const symbol = this.checker.getSymbolAtLocation(node);
        return symbol && this.source.resolve(symbol).valueDeclaration;
    }

    private visit(node: TS.Node): void {
        if (ts.isArrayLiteralExpression(node)) {
            if (this.shapes.builtInName(this.typeAt(node)) !== "tuple") this.meet(node.elements.map(this.typeAt), node);
        } else if (ts.isFunctionLike(node)) {
            if (!node.type) this.meet(resultsOf(node).map(this.typeAt), node);
        } else if (ts.isBindingElement(node) && node.initializer) {
            this.compare(this.typeAt(node.initializer), this.typeAt(node.name), node);
            this.visitDefault(node, node.initializer);
        } else if (isAssignment(node)) {
            this.assigned.add(this.declarationOf(node.left));
            const isItem = ts.isElementAccessExpression(node.left);
            this.collect(isItem ? node.left.expression : node.left, [node.right]);
            if (!writtenTypeOf(this.declarationOf(node.left)))
                this.compare(this.typeAt(node.right), this.typeAt(node.left), node);
        } else if (ts.isCallExpression(node) || ts.isNewExpression(node)) {
            this.visitCall(node);
        } else {
            this.meet(branchesOf(node)?.map(this.typeAt) ?? [], node);
        }
    }

    /** As in `{ next = connect } = order`. */
    private visitDefault(element: TS.BindingElement, initializer: TS.Node): void {
        const property = this.typeAt(element.parent).getProperty((element.propertyName ?? element.name).getText());
        if (property) this.meet([this.source.typeOf(property), this.typeAt(initializer)], element);
    }

    /** As in `pick(connect, disconnect)`, or `[connect].concat(disconnect)`. */
    private visitCall(call: TS.CallExpression | TS.NewExpression): void {
        const { expression: callee, arguments: given = [] } = call;
        if (ts.isPropertyAccessExpression(callee) && /^(push|unshift)$/.test(callee.name.text))
            this.collect(callee.expression, given);
        if (call.typeArguments) return;
        const parameters = this.checker.getResolvedSignature(call)?.parameters ?? [];
        given.forEach((argument, place) => {
            const declaration = (parameters[place] ?? parameters.at(-1))?.valueDeclaration;
            const taken = this.checker.getContextualType(argument);
            const written = writtenTypeOf(declaration);
            const isAsWritten = written && this.checker.getTypeFromTypeNode(written) === taken;
            if (taken && !isAsWritten) this.compare(this.typeAt(argument), taken, argument);
        });
    }

    private collect(variable: TS.Node, values: readonly TS.Node[]): void {
        const declaration = this.declarationOf(variable);
        if (!declaration || writtenTypeOf(declaration)) return;
        const types = new Set([...(this.collected.get(declaration) ?? []), ...values.map(this.typeAt)]);
        this.collected.set(declaration, [...types]);
        this.meet([...types], variable);
    }

    private meet(types: TS.Type[], node: TS.Node): void {
        // Each row of a long table has a type of its own, and comparing all pairs would take too long.
        const mostTypes = 200;
        const spelled = (type: TS.Type): string =>
            this.checker.typeToString(type, node, ts.TypeFormatFlags.NoTruncation);
        const objects = [...new Set(types)].filter((type) => this.membersOf(type).length > 0);
        const some =
            objects.length < 2
                ? []
                : [...new Map(objects.map((type) => [spelled(type), type])).values()].slice(0, mostTypes);
        for (const one of some) for (const other of some) this.compare(one, other, node);
    }

    /** The object types that a value can have, once it has been awaited. */
    private membersOf(type: TS.Type): TS.Type[] {
        const awaited = this.checker.getAwaitedType(type) ?? type;
        return (awaited.isUnion() ? awaited.types : [awaited])
            .map((member) => this.shapes.withoutReadonly(member))
            .filter((member) => member.flags & (ts.TypeFlags.Object | ts.TypeFlags.Intersection));
    }

    /** A value of one type may have come to have the other. */
    private compare(from: TS.Type, to: TS.Type, node: TS.Node, depth = 0): void {
        const deepest = 6;
        const targets = this.membersOf(to);
        for (const given of depth < deepest ? this.membersOf(from) : []) {
            for (const taken of targets.includes(given) ? [] : targets) {
                const seen = this.compared.get(given) ?? new Set();
                if (seen.has(taken) || !this.checker.isTypeAssignableTo(given, taken)) continue;
                this.compared.set(given, seen.add(taken));
                const name = this.otherNameOf(given, taken);
                if (name !== undefined && !this.hidden.has(taken)) this.hidden.set(taken, { name, node });
                for (const [one, other] of this.partsOf(given, taken)) this.compare(one, other, node, depth + 1);
            }
        }
    }

    private isLookalike(given: TS.Type, taken: TS.Type): boolean {
        const name = this.shapes.nameOf(given);
        return (
            name !== undefined && name !== this.shapes.nameOf(taken) && this.checker.isTypeAssignableTo(given, taken)
        );
    }

    /** What `given` is, unless it is just a `taken`. An object with no name shows that by what it spreads or adds. */
    private otherNameOf(given: TS.Type, taken: TS.Type): string | undefined {
        if (this.shapes.builtInName(given) !== undefined) return undefined;
        const name = this.shapes.nameOf(given);
        if (name !== undefined) return name === this.shapes.nameOf(taken) ? undefined : name;
        const spread = this.copiedInto(given).find((type) => this.isLookalike(type, taken));
        if (spread) return this.shapes.nameOf(spread);
        const added = given.getProperties().find((field) => !taken.getProperty(field.name));
        return added && `an object with the field ${added.name}`;
    }

    /** The named types of which an object with no name is a copy, by spreads or by Object.assign. */
    private copiedInto(copy: TS.Type, seen = new Set<TS.Type>()): TS.Type[] {
        if (seen.has(copy)) return [];
        seen.add(copy);
        const literal = copy.getSymbol()?.valueDeclaration;
        const spreads =
            literal && ts.isObjectLiteralExpression(literal) ? literal.properties.filter(ts.isSpreadAssignment) : [];
        const sources = copy.isIntersection() ? copy.types : spreads.map(({ expression }) => this.typeAt(expression));
        return sources
            .flatMap((type) => this.membersOf(type))
            .flatMap((type) => (this.shapes.nameOf(type) === undefined ? this.copiedInto(type, seen) : type));
    }

    /** What the two hold in the same places. */
    private partsOf(given: TS.Type, taken: TS.Type): [TS.Type, TS.Type][] {
        const pairs: (TS.Type | undefined)[][] = [
            [given, taken].map((type) => type.getCallSignatures()[0]?.getReturnType()),
            [given, taken].map((type) => type.getStringIndexType()),
            [given, taken].map((type) => type.getNumberIndexType()),
        ];
        if (this.shapes.builtInName(taken) === undefined) {
            for (const { name } of taken.getProperties())
                pairs.push(
                    [given, taken].map((type) => type.getProperty(name)).map((it) => it && this.source.typeOf(it)),
                );
        } else if ("target" in given && "target" in taken) {
            const [ones = [], others = []] = [given, taken].map((it) =>
                this.checker.getTypeArguments(it as TS.TypeReference),
            );
            pairs.push(...ones.map((one, place) => [one, others[place]]));
        }
        return pairs.filter((pair): pair is [TS.Type, TS.Type] => pair.every((type) => type));
    }

    /** Whether the value is an object literal, or comes straight from something that is declared as that message. */
    private isCertain(wrapped: TS.Node, message: TS.Type, seen: Set<TS.Node>): boolean {
        const node = withoutWrappers(wrapped, true);
        if (seen.has(node)) return true;
        if (ts.isObjectLiteralExpression(node)) return this.otherNameOf(this.typeAt(node), message) === undefined;
        seen.add(node);
        const areCertain = (all: TS.Node[]): boolean => all.every((each) => this.isCertain(each, message, seen));
        const branches = ts.isAwaitExpression(node) ? [node.expression] : branchesOf(node);
        if (branches) return areCertain(branches);
        const members = this.membersOf(this.typeAt(node));
        if (members.length === 0) return !(this.typeAt(node).flags & (ts.TypeFlags.Instantiable | ts.TypeFlags.Any));
        if (members.some((member) => member !== message && this.shapes.nameOf(member) !== undefined)) return false;
        if (ts.isAsExpression(node) || (ts.isCallExpression(node) && node.typeArguments)) return true;
        const isCall = ts.isCallExpression(node);
        const declaration = isCall ? this.checker.getResolvedSignature(node)?.declaration : this.declarationOf(node);
        const written = writtenTypeOf(declaration);
        if (!declaration) return false;
        if (written) {
            const declared = this.membersOf(this.checker.getTypeFromTypeNode(written));
            // A written union is narrowed to the inferred type of what is assigned to it.
            const isNarrowed = ts.isVariableDeclaration(declaration) || this.assigned.has(declaration);
            if (!isNarrowed || !declared.some((member) => this.isLookalike(member, message)))
                return declared.includes(message);
        }
        if (ts.isFunctionLike(declaration)) return areCertain(resultsOf(declaration));
        const isConstant = ts.isVariableDeclaration(declaration) && declaration.parent.flags & ts.NodeFlags.Const;
        return Boolean(isConstant && declaration.initializer && areCertain([declaration.initializer]));
    }
}
