// Refuses writes that would be forgotten: to a module's variables, and from inside `ctx.state` to its handler's.
// These are the ones that a compiler can see. script::Watch notices all of them at run time.
import type TS from "typescript";
import { forEachNode, withoutWrappers, type Source } from "./source.js";
import { ts } from "./tools.js";

/** The names and properties that a pattern such as `[a, { b: c.d }]` assigns to. */
function targetsIn(pattern: TS.Node): TS.Node[] {
    if (ts.isArrayLiteralExpression(pattern)) return pattern.elements.flatMap(targetsIn);
    if (ts.isObjectLiteralExpression(pattern)) return pattern.properties.flatMap(targetsIn);
    if (ts.isPropertyAssignment(pattern)) return targetsIn(pattern.initializer);
    if (ts.isSpreadElement(pattern) || ts.isSpreadAssignment(pattern)) return targetsIn(pattern.expression);
    return ts.isBinaryExpression(pattern) ? targetsIn(pattern.left) : [pattern];
}

export function assignedBy(node: TS.Node): TS.Node[] {
    const { FirstAssignment, LastAssignment, PlusPlusToken, MinusMinusToken } = ts.SyntaxKind;
    if (ts.isBinaryExpression(node)) {
        const { kind } = node.operatorToken;
        return kind >= FirstAssignment && kind <= LastAssignment ? targetsIn(node.left) : [];
    }
    if (ts.isPrefixUnaryExpression(node) || ts.isPostfixUnaryExpression(node)) {
        return node.operator === PlusPlusToken || node.operator === MinusMinusToken ? [node.operand] : [];
    }
    if (ts.isForOfStatement(node) || ts.isForInStatement(node)) return targetsIn(node.initializer);
    return ts.isDeleteExpression(node) ? [node.expression] : [];
}

function declarationOf(source: Source, name: TS.Node): TS.Declaration | undefined {
    if (ts.isShorthandPropertyAssignment(name))
        return source.checker.getShorthandAssignmentValueSymbol(name)?.valueDeclaration;
    return ts.isIdentifier(name) ? source.checker.getSymbolAtLocation(name)?.valueDeclaration : undefined;
}

function functionAround(node: TS.Node): TS.Node | undefined {
    return ts.findAncestor(node.parent, ts.isFunctionLike);
}

/** The function runs once, and a replay of the handler skips it. The journal has what it did to objects, but not to variables. */
export function requireNothingLeavesState(
    source: Source,
    call: TS.CallExpression,
): TS.ArrowFunction | TS.FunctionExpression {
    const use = call.arguments[0];
    if (!use || !(ts.isArrowFunction(use) || ts.isFunctionExpression(use))) {
        source.fail(
            call,
            "give ctx.state a function that is written in place, as in ctx.state((meter) => meter.total)",
        );
    }
    if (ts.getCombinedModifierFlags(use) & ts.ModifierFlags.Async) source.fail(use, "ctx.state cannot wait");
    forEachNode(use, (node) => {
        for (const name of assignedBy(node).map((target) => withoutWrappers(target))) {
            const declaration = declarationOf(source, name);
            if (!declaration || !functionAround(declaration) || ts.findAncestor(declaration, (each) => each === use))
                continue;
            source.fail(
                node,
                `ctx.state changes ${name.getText()}, which would be forgotten at the next await. Return the value`,
            );
        }
    });
    return use;
}

function namesIn(name: TS.BindingName): string[] {
    if (ts.isIdentifier(name)) return [name.text];
    return [...name.elements].flatMap((element) => (ts.isBindingElement(element) ? namesIn(element.name) : []));
}

function variablesOf(statement: TS.Statement): string[] {
    const isAmbient = (node: TS.Declaration): boolean =>
        (ts.getCombinedModifierFlags(node) & ts.ModifierFlags.Ambient) !== 0;
    if (ts.isClassDeclaration(statement)) return statement.name && !isAmbient(statement) ? [statement.name.text] : [];
    if (!ts.isVariableStatement(statement)) return [];
    return statement.declarationList.declarations.flatMap((each) => (isAmbient(each) ? [] : namesIn(each.name)));
}

/** An assignment is refused here. What the variables hold is frozen at run time, by runtime/variables.ts. */
export function protectModuleVariables(source: Source): void {
    for (const file of source.files) {
        forEachNode(file, (node) => {
            for (const name of assignedBy(node)) {
                const declaration = declarationOf(source, name);
                if (!declaration || functionAround(declaration) || !functionAround(node)) continue;
                source.fail(
                    node,
                    `${name.getText()} is a variable of the module, so this write would be forgotten after the event. Keep it in a field of the process`,
                );
            }
        });
        const variables = file.statements.flatMap(variablesOf);
        source.insert(file, file.text.length, `\n;__tandemKeep(() => ({ ${variables.join(", ")} }));\n`);
    }
}
