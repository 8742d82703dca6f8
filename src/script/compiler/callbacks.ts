// A function can reach `ctx.state` as a value, as through `update(ctx, change)`. The engine then hashes its bytecode,
// which does not show the constants and methods that it uses. So each such function gets a mark, which stands for those.
import type TS from "typescript";
import type { Outline } from "../runtime/host.js";
import type { Constants } from "./constants.js";
import { forEachNode, isOfLanguage, type Source } from "./source.js";
import { ts } from "./tools.js";
import { isInFunction, Use } from "./uses.js";

/** As engine_callback_mark. */
const firstMark = 0x7a800000;

/** Neither Tandem's functions nor the language's keep one for later, but for those that fill a collection. */
function isOnlyCalled(source: Source, node: TS.Node): boolean {
    const call = node.parent;
    if (!ts.isCallExpression(call)) return false;
    if (call.expression === node) return true;
    const called = source.checker.getResolvedSignature(call)?.declaration;
    if (!called || source.isTandems(called)) return called !== undefined;
    return (
        isOfLanguage(called) &&
        !/^(push|unshift|splice|set|add)$/.test(ts.getNameOfDeclaration(called)?.getText() ?? "")
    );
}

/** The function that this name stands for, if it is one of the program's. */
function functionNamedBy(source: Source, name: TS.Identifier): TS.Node | undefined {
    const { checker } = source;
    const symbol = ts.isShorthandPropertyAssignment(name.parent)
        ? checker.getShorthandAssignmentValueSymbol(name.parent)
        : checker.getSymbolAtLocation(name);
    const declarations = (symbol && source.resolve(symbol).declarations) ?? [];
    const isOnlyNamed = ts.isImportSpecifier(name.parent) || ts.isExportSpecifier(name.parent);
    if (isOnlyNamed || declarations.includes(name.parent as TS.Declaration)) return undefined;
    return declarations
        .map((each) => (ts.isVariableDeclaration(each) ? each.initializer : each))
        .find((each) => each && isFunctionWithBody(each) && source.files.includes(each.getSourceFile()));
}

function isFunctionWithBody(node: TS.Node): boolean {
    return ts.isFunctionLike(node) && !ts.isAccessor(node) && "body" in node && node.body !== undefined;
}

/** Returns them in the order of their marks. */
export function markCallbacks(source: Source, constants: Constants): Outline["callbacks"] {
    const callbacks = new Set<TS.Node | undefined>();
    const visit = (node: TS.Node): void => {
        if (ts.isIdentifier(node)) {
            const isProperty = ts.isPropertyAccessExpression(node.parent) && node.parent.name === node;
            const named = functionNamedBy(source, node);
            if (named && !isOnlyCalled(source, isProperty ? node.parent : node)) callbacks.add(named);
        } else if (isFunctionWithBody(node) && !ts.isClassLike(node.parent)) {
            const hasName = ts.isVariableDeclaration(node.parent) || ts.isFunctionDeclaration(node);
            if (hasName ? isInFunction(node) : !isOnlyCalled(source, node)) callbacks.add(node);
        }
    };
    for (const file of source.files) forEachNode(file, visit);
    return [...(callbacks as Set<TS.FunctionLikeDeclaration>)].map((callback, place) => {
        const [body, file] = [callback.body as TS.Node, callback.getSourceFile()];
        // A bare number would not reach the bytecode.
        const mark = `(${firstMark + place}).toFixed`;
        if (ts.isBlock(body)) {
            source.insert(file, body.statements.pos, `${mark};`);
        } else {
            source.insert(file, body.getStart(), `(${mark}, `);
            source.insert(file, body.end, ")");
        }
        const use = new Use(source, constants, callback);
        return { code: use.code, constants: use.constants, isInner: isInFunction(callback) };
    });
}
