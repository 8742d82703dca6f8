// Where a program's code can take a stored object away, and where it can put it (runtime/aliases.ts).
import type TS from "typescript";
import { forEachNode, isOfLanguage, withoutWrappers, type Source } from "./source.js";
import { ts } from "./tools.js";
import { assignedBy } from "./writes.js";

function variableOf({ checker }: Source, node: TS.Node): TS.Declaration | undefined {
    if (ts.isShorthandPropertyAssignment(node))
        return checker.getShorthandAssignmentValueSymbol(node)?.valueDeclaration;
    return ts.isIdentifier(node) ? checker.getSymbolAtLocation(node)?.valueDeclaration : undefined;
}

/** For the name of a constant, what it was made from. */
function resolve(source: Source, wrapped: TS.Node): TS.Node {
    const node = withoutWrappers(wrapped);
    const variable = variableOf(source, node);
    if (!variable || !ts.isVariableDeclaration(variable) || !(variable.parent.flags & ts.NodeFlags.Const)) return node;
    const loop = variable.parent.parent;
    const value = ts.isForOfStatement(loop) ? loop.expression : variable.initializer;
    return value && value.end <= node.pos ? resolve(source, value) : node;
}

/** The collection, if this calls such a method of an array, a Map or a Store. */
function collectionCalled(source: Source, node: TS.Node, methods: RegExp): TS.Node | undefined {
    if (!ts.isCallExpression(node) || !ts.isPropertyAccessExpression(node.expression)) return undefined;
    if (!methods.test(node.expression.name.text)) return undefined;
    const called = source.checker.getResolvedSignature(node)?.declaration;
    return called && source.files.includes(called.getSourceFile()) ? undefined : node.expression.expression;
}

/** The properties that lead to a value, such as `lanes` and `jobs` for `this.lanes[0].jobs.pop()`. */
function pathTo(source: Source, value: TS.Node): string[] {
    const node = resolve(source, value);
    if (ts.isPropertyAccessExpression(node)) return [...pathTo(source, node.expression), node.name.text];
    if (ts.isElementAccessExpression(node) || ts.isSpreadElement(node)) return pathTo(source, node.expression);
    const holder = collectionCalled(source, node, /^(get|at|find|findLast|filter|slice|splice|values|pop|shift)$/);
    return holder ? pathTo(source, holder) : [];
}

function partsOfNew(node: TS.Node): readonly TS.Node[] | undefined {
    if (ts.isObjectLiteralExpression(node))
        return node.properties.map((part) => (ts.isPropertyAssignment(part) ? part.initializer : part));
    if (ts.isArrayLiteralExpression(node)) return node.elements;
    return ts.isNewExpression(node) ? (node.arguments ?? []) : undefined;
}

/** The fields from which a value's objects come. The empty name stands for one that is new, or of unknown origin. */
function originsOf(source: Source, value: TS.Node): string[] {
    if (ts.isSpreadAssignment(value)) return [""];
    if (!source.mayBeObject(value)) return [];
    const node = resolve(source, value);
    const origins = partsOfNew(node)?.flatMap((part) => originsOf(source, part));
    if (!origins) return [pathTo(source, node)[0] ?? ""];
    return origins.length === 0 && ts.isObjectLiteralExpression(node) && node.properties.length > 0 ? [""] : origins;
}

/** Each field into which some code puts an object, with that object's origin. */
export function findMoves(source: Source): [from: string, to: string][] {
    const moves = new Map<string, [string, string]>();
    const note = (target: TS.Node, values: readonly TS.Node[]): void => {
        const [to] = pathTo(source, target);
        for (const from of values.flatMap((value) => originsOf(source, value)))
            if (to !== undefined && from !== to) moves.set(`${from} ${to}`, [from, to]);
    };
    const visit = (node: TS.Node): void => {
        if (ts.isBinaryExpression(node) && assignedBy(node).length > 0) note(node.left, [node.right]);
        const collection = collectionCalled(source, node, /^(push|unshift|splice|fill|set)$/);
        if (collection) note(collection, (node as TS.CallExpression).arguments);
    };
    for (const file of source.files) forEachNode(file, visit);
    return [...moves.values()];
}

/**
 * The properties in which some code may drop an object, or replace it with any but an async handler's own. Undefined if
 * that may be any.
 */
export function findDroppingFields(source: Source): string[] | undefined {
    const fields = new Set<string | undefined>();
    const note = (target: TS.Node): void => {
        if (!partsOfNew(resolve(source, target))) fields.add(pathTo(source, target).at(-1));
    };
    const isHandlers = (value: TS.Node | undefined): boolean => {
        const owner = ts.findAncestor(value && variableOf(source, value), ts.isFunctionLike);
        return owner !== undefined && (ts.getCombinedModifierFlags(owner) & ts.ModifierFlags.Async) !== 0;
    };
    const visit = (node: TS.Node): void => {
        if (ts.isBinaryExpression(node) && isHandlers(node.right)) return;
        for (const target of assignedBy(node).map((each) => withoutWrappers(each))) {
            if (ts.isElementAccessExpression(target) && source.mayBeObject(target)) note(target.expression);
            if (!ts.isPropertyAccessExpression(target)) continue;
            if (target.name.text === "length") note(target.expression);
            else if (source.mayBeObject(target)) note(target);
        }
        if (!ts.isCallExpression(node)) return;
        const collection = collectionCalled(source, node, /^(pop|shift|splice|fill|copyWithin|set|delete|clear)$/);
        if (collection && !isHandlers(node.arguments[1])) note(collection);
        const called = source.checker.getResolvedSignature(node)?.declaration;
        const isKnown =
            called &&
            (isOfLanguage(called) || source.isTandems(called) || source.files.includes(called.getSourceFile()));
        if (!isKnown || node.expression.getText() === "Object.assign")
            for (const given of node.arguments) if (source.mayBeObject(given)) note(given);
    };
    for (const file of source.files) forEachNode(file, visit);
    return fields.has(undefined) ? undefined : [...(fields as Set<string>)];
}
