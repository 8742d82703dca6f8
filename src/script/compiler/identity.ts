// Each event, and each `ctx.state`, gets new copies of the process's objects. So none is identical to a handler's object or
// the module's, though in JavaScript it would be. `jobs.splice(jobs.indexOf(job), 1)` would then remove another job.
import type TS from "typescript";
import { forEachNode, isPlainAssignment, isObjectType, withoutWrappers, type Source } from "./source.js";
import { ts } from "./tools.js";
import { assignedBy, writingMethods } from "./writes.js";

/** Whose an object is, and the variable or the call through which it was reached. */
interface Origin {
    owner: "process" | "result" | "other";
    root: TS.Node;
}

function isOfProcess(member: TS.Node | undefined): boolean {
    if (!member || !ts.isClassElement(member) || ts.getCombinedModifierFlags(member) & ts.ModifierFlags.Static)
        return false;
    return ts.isClassLike(member.parent) && member.parent.members.some(isHandler);
}

function isHandler(member: TS.ClassElement): boolean {
    const context = ts.isMethodDeclaration(member) ? member.parameters[0]?.type?.getText() : undefined;
    return /^on[A-Z]/.test(member.name?.getText() ?? "") && /^(Context$|Flow<)/.test(context ?? "");
}

function isOutermostFunction(node: TS.Node): boolean {
    return ts.isFunctionLike(node) && !ts.findAncestor(node.parent, ts.isFunctionLike);
}

/** As in `a === b || a.id === b.id`, or `if (a === b) return true`. Copies then take the longer way to the same answer. */
function isShortcut({ parent, operatorToken }: TS.BinaryExpression): boolean {
    if (operatorToken.getText().startsWith("!")) return false;
    if (ts.isIfStatement(parent)) return /^\W*return (true|false|0)\W*$/.test(parent.thenStatement.getText());
    return ts.isBinaryExpression(parent) && parent.operatorToken.kind === ts.SyntaxKind.BarBarToken;
}

/** The test that leads straight to this value, and the outcome with which it does. */
function testBefore(node: TS.Node): [test: TS.Node, outcome: boolean] | undefined {
    const { parent } = node;
    if (ts.isReturnStatement(parent) || ts.isParenthesizedExpression(parent)) return testBefore(parent);
    if (isPlainAssignment(parent) && ts.isExpressionStatement(parent.parent)) return testBefore(parent.parent);
    if (ts.isConditionalExpression(parent) && node !== parent.condition)
        return [parent.condition, node === parent.whenTrue];
    if (ts.isIfStatement(parent) && node !== parent.expression)
        return [parent.expression, node === parent.thenStatement];
    if (!ts.isBlock(parent)) return undefined;
    const previous = parent.statements[parent.statements.indexOf(node as TS.Statement) - 1];
    if (!previous) return testBefore(parent);
    if (!ts.isIfStatement(previous) || previous.elseStatement) return undefined;
    const last = ts.isBlock(previous.thenStatement) ? previous.thenStatement.statements.at(-1) : previous.thenStatement;
    return last && ts.isReturnStatement(last) ? [previous.expression, false] : undefined;
}

/** As in `if (!a || !b) return a === b`, or `a && b ? a.id === b.id : a === b`. One side is sure to be absent. */
function comparesAbsence(comparison: TS.BinaryExpression): boolean {
    const [wrapped, outcome] = testBefore(comparison) ?? [];
    const test = wrapped && withoutWrappers(wrapped);
    if (!test || !ts.isBinaryExpression(test) || test.operatorToken.getText() !== (outcome ? "||" : "&&")) return false;
    const tests = (part: TS.Node, side: TS.Node): boolean => {
        const plain = part
            .getText()
            .replace(/^(.*?)\s*!==?\s*(null|undefined)$/, "$1")
            .replace(/^(.*?)\s*===?\s*(null|undefined)$/, "!$1");
        return plain === (outcome ? "!" : "") + side.getText();
    };
    return [comparison.left, comparison.right].every((side) => tests(test.left, side) || tests(test.right, side));
}

class Identities {
    private readonly callers = new Map<TS.Node | undefined, TS.CallExpression[]>();
    /** For each helper that is being looked out of, the call that gives its parameters. */
    private readonly entered = new Map<TS.Node, TS.CallExpression>();

    constructor(
        private readonly source: Source,
        private readonly stateCalls: Set<TS.Node>,
    ) {
        const note = (node: TS.Node): void => {
            if (!ts.isCallExpression(node)) return;
            const called = source.checker.getResolvedSignature(node)?.declaration;
            if (!this.callers.has(called)) this.callers.set(called, []);
            this.callers.get(called)?.push(node);
        };
        for (const file of source.files) forEachNode(file, note);
    }

    visit = (node: TS.Node): void => {
        if (ts.isBinaryExpression(node) && /^[!=]==?$/.test(node.operatorToken.getText())) {
            if (!isShortcut(node) && !comparesAbsence(node)) this.compare(node, node.left, node.right);
        } else if (ts.isCallExpression(node) && ts.isPropertyAccessExpression(node.expression) && node.arguments[0]) {
            const { name, expression } = node.expression;
            if (/^(indexOf|lastIndexOf|includes)$/.test(name.text) && this.isOfCollection(node))
                this.compare(node, expression, node.arguments[0]);
        }
    };

    private compare(node: TS.Node, ...sides: [TS.Node, TS.Node]): void {
        if (!sides.every((side) => this.isOnlyObject(side))) return;
        const [one, other] = sides.map((side) => this.originOf(side));
        if (!one || !other) {
            this.compareInCallers(node, sides);
            return;
        }
        if (one.root === other.root || (one.owner === other.owner && one.owner !== "result")) return;
        const isStored = ({ owner, root }: Origin): boolean =>
            owner !== "process" && [node, ...this.entered.values()].some((place) => this.isStoredBefore(place, root));
        if (isStored(one) || isStored(other)) return;
        this.source.fail(
            node,
            "this compares objects by their identity, but the process has only copies. Compare a field, such as an id",
        );
    }

    /** Of `"open" | { why: string }`, the strings may well be all that is meant. */
    private isOnlyObject(node: TS.Node): boolean {
        const type = this.source.checker.getTypeAtLocation(node).getNonNullableType();
        return (type.isUnion() ? type.types : [type]).every(isObjectType);
    }

    private compareInCallers(node: TS.Node, sides: [TS.Node, TS.Node]): void {
        const deepest = 3;
        const helper = ts.findAncestor([...this.entered.values()].at(-1) ?? node, (each) => this.callers.has(each));
        if (!helper || this.entered.has(helper) || this.entered.size === deepest) return;
        for (const call of this.callers.get(helper) ?? []) {
            this.entered.set(helper, call);
            this.compare(node, ...sides);
        }
        this.entered.delete(helper);
    }

    /** Until the function that stores an object returns, the process has that very object. */
    private isStoredBefore(comparison: TS.Node, root: TS.Node): boolean {
        const isScope = (node: TS.Node): boolean =>
            this.stateCalls.has(node) || isOfProcess(node) || this.entered.has(node);
        const scope = ts.findAncestor(comparison, isScope) ?? ts.findAncestor(comparison, isOutermostFunction);
        const stored: TS.Node[] = [];
        const visit = (node: TS.Node): void => {
            if (node.end > comparison.pos) return;
            if (ts.isBinaryExpression(node) && assignedBy(node).length > 0) stored.push(node.right);
            if (!ts.isCallExpression(node)) return;
            const name = node.expression.getLastToken()?.getText() ?? "";
            if (writingMethods.test(name) || name === "assign" || !this.isOfCollection(node))
                stored.push(...node.arguments);
        };
        if (scope) forEachNode(scope, visit);
        // An object of unknown origin may be that one, or hold it.
        return stored.some((value) => this.source.mayBeObject(value) && (this.originOf(value)?.root ?? root) === root);
    }

    /** Undefined unless it is plain to see. */
    private originOf(wrapped: TS.Node, seen = new Set<TS.Node>()): Origin | undefined {
        const node = withoutWrappers(wrapped);
        if (seen.has(node)) return undefined;
        seen.add(node);
        if (this.stateCalls.has(node)) return { owner: "result", root: node };
        if (ts.isPropertyAccessExpression(node) || ts.isElementAccessExpression(node)) {
            const isGetter = (this.source.checker.getSymbolAtLocation(node)?.flags ?? 0) & ts.SymbolFlags.Accessor;
            return isGetter ? undefined : this.originOf(node.expression, seen);
        }
        if (ts.isCallExpression(node) && ts.isPropertyAccessExpression(node.expression)) {
            const picks = /^(get|at|find|findLast|filter|slice|values|pop|shift)$/.test(node.expression.name.text);
            return picks && this.isOfCollection(node) ? this.originOf(node.expression, seen) : undefined;
        }
        if (node.kind === ts.SyntaxKind.ThisKeyword) {
            const member = ts.findAncestor(node, (each) => ts.isFunctionLike(each) && !ts.isArrowFunction(each));
            return isOfProcess(member) ? { owner: "process", root: node } : undefined;
        }
        const symbol = ts.isIdentifier(node) ? this.source.checker.getSymbolAtLocation(node) : undefined;
        const declaration = symbol && this.source.resolve(symbol).valueDeclaration;
        const isOwn = declaration && this.source.files.includes(declaration.getSourceFile());
        return isOwn ? this.originOfVariable(declaration, node, seen) : undefined;
    }

    private isOfCollection(call: TS.CallExpression): boolean {
        const called = this.source.checker.getResolvedSignature(call)?.declaration;
        return called !== undefined && !this.source.files.includes(called.getSourceFile());
    }

    private originOfVariable(declaration: TS.Node, use: TS.Node, seen: Set<TS.Node>): Origin | undefined {
        const variable = ts.isBindingElement(declaration)
            ? ts.walkUpBindingElementsAndPatterns(declaration)
            : declaration;
        const callAround = (node: TS.Node): TS.Node | undefined =>
            ts.findAncestor(node, (each) => this.stateCalls.has(each));
        const isOutside = callAround(use) !== callAround(variable) || !ts.findAncestor(variable, ts.isFunctionLike);
        if (isOutside) return { owner: "other", root: declaration };
        if (ts.isParameter(variable)) {
            const given = this.entered.get(variable.parent)?.arguments[variable.parent.parameters.indexOf(variable)];
            if (given) return this.originOf(given, seen);
            const call = variable.parent.parent;
            if (variable !== variable.parent.parameters[0] || !ts.isCallExpression(call)) return undefined;
            if (this.stateCalls.has(call)) return { owner: "process", root: variable };
            const getsItems = /\.(filter|find\w*|some|every|map|flatMap|forEach)$/.test(call.expression.getText());
            return getsItems && this.isOfCollection(call) ? this.originOf(call.expression, seen) : undefined;
        }
        if (!ts.isVariableDeclaration(variable) || !(variable.parent.flags & ts.NodeFlags.Const)) return undefined;
        const [loop, { initializer }] = [variable.parent.parent, variable];
        if (ts.isForOfStatement(loop)) return this.originOf(loop.expression, seen);
        return initializer && this.originOf(initializer, seen);
    }
}

export function requireNoIdentityOfCopies(source: Source, stateCalls: Set<TS.Node>): void {
    const { visit } = new Identities(source, stateCalls);
    for (const file of source.files) forEachNode(file, visit);
}
