// Which fields keep their meaning through a state's hook. A waiting handler may hold what it has read of those.
import type TS from "typescript";
import { Kind, type TypeId } from "./plan.js";
import type { Shapes } from "./shapes.js";
import { forEachNode, isPlainAssignment, withoutWrappers } from "./source.js";
import { ts } from "./tools.js";
import { assignedBy } from "./writes.js";

const isThis = (node: TS.Node): boolean => node.kind === ts.SyntaxKind.ThisKeyword;

/** All but those that it plainly hands over, by `this.x = old.x` or `Object.assign(this, old)`, and then leaves alone. */
export function fieldsRewrittenBy(
    hook: TS.MethodDeclaration,
    shapes: Shapes,
    earlier: TypeId,
    state: TypeId,
): string[] {
    const fields = shapes.at(state).parts.filter(({ name }) => name !== "flows" && name !== "keyOrders");
    const old = hook.parameters[0]?.name.getText();
    const isOld = (node: TS.Node): boolean => ts.isIdentifier(node) && node.text === old;
    const fieldOf = (node: TS.Node, isOwner: (node: TS.Node) => boolean): string | undefined =>
        ts.isPropertyAccessExpression(node) && isOwner(node.expression) ? node.name.text : undefined;
    const handedOverBy = (statement: TS.Statement): string[] => {
        const step = ts.isExpressionStatement(statement) ? statement.expression : statement;
        if (step.getText().replace(/\s/g, "") === `Object.assign(this,${old ?? ""})`)
            return shapes.at(earlier).parts.map(({ name }) => name);
        if (!isPlainAssignment(step)) return [];
        const name = fieldOf(step.left, isThis);
        return name !== undefined && name === fieldOf(withoutWrappers(step.right), isOld) ? [name] : [];
    };
    const isPrimitive = ({ type }: { type: TypeId }): boolean => {
        const { kind, parts } = shapes.at(type);
        return kind === Kind.optional ? parts.every(isPrimitive) : kind <= Kind.text;
    };
    const primitives = fields.filter(isPrimitive).map(({ name }) => name);
    const [kept, touched] = [new Set<string>(), new Set<string | undefined>()];
    for (const statement of hook.body?.statements ?? []) {
        const names = handedOverBy(statement);
        for (const name of names) kept.add(name);
        if (names.length > 0) continue;
        forEachNode(statement, (node) => {
            for (const target of assignedBy(node)) if (fieldOf(target, isOld)) touched.add(fieldOf(target, isOld));
            if (!isThis(node) && !isOld(node)) return;
            const name = fieldOf(node.parent, (owner) => owner === node);
            // A method, or whatever gets the whole object, may change any field.
            if (isThis(node)) touched.add(fields.some((field) => field.name === name) ? name : undefined);
            else if (name === undefined || !primitives.includes(name)) touched.add(name);
        });
    }
    const isKept = (name: string): boolean => kept.has(name) && !touched.has(name) && !touched.has(undefined);
    return fields.map(({ name }) => name).filter((name) => !isKept(name));
}
