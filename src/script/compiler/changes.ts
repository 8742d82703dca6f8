// What a program's code can do to the objects that a process holds. The runtime judges by this whether a stored copy can
// be that of a handler's object, and whether the handler can have brought it up to date (runtime/aliases.ts).
import type TS from "typescript";
import { Kind, type Part, type Shape } from "./plan.js";
import { forEachNode, isOfLanguage, withoutWrappers, type Source } from "./source.js";
import { ts } from "./tools.js";
import { assignedBy, writingMethods } from "./writes.js";

/** The properties that all this code changes in place. Undefined if it may change any, or replace or drop an object. */
export function propertiesChangedBy(source: Source, code: Iterable<TS.Node>): string[] | undefined {
    const changed = new Set<string | undefined>();
    const visit = (node: TS.Node): void => {
        for (const target of assignedBy(node).map((each) => withoutWrappers(each))) {
            if (ts.isPropertyAccessExpression(target) && !source.mayBeObject(target)) changed.add(target.name.text);
            else if (ts.isPropertyAccessExpression(target) || ts.isElementAccessExpression(target))
                changed.add(undefined);
        }
        if (!ts.isCallExpression(node)) return;
        const called = source.checker.getResolvedSignature(node)?.declaration;
        const name = ts.getNameOfDeclaration(called)?.getText() ?? "";
        if (called && isOfLanguage(called)) {
            // These drop nothing. The last are those of a Date.
            if (/^(push$|unshift$|add$|set[A-Z])/.test(name)) changed.add("length");
            else if (writingMethods.test(name) || /^(assign|call|apply)$/.test(name)) changed.add(undefined);
        } else if (!called || !("body" in called && called.body)) {
            const isHarmless = called && source.isTandems(called) && !writingMethods.test(name);
            if (!isHarmless) changed.add(undefined);
        }
    };
    for (const root of code) forEachNode(root, visit);
    return changed.has(undefined) ? undefined : [...(changed as Set<string>)];
}

function fieldsAssignedBy({ checker }: Source, node: TS.Node): TS.Symbol[] {
    const fieldsOf = (object: TS.Node): TS.Symbol[] =>
        checker.getTypeAtLocation(object).getNonNullableType().getProperties();
    if (ts.isCallExpression(node) && node.expression.getText() === "Object.assign")
        return node.arguments.slice(1).flatMap(fieldsOf);
    return assignedBy(node).flatMap((wrapped) => {
        const target = withoutWrappers(wrapped);
        if (ts.isElementAccessExpression(target)) return fieldsOf(target.expression);
        return ts.isPropertyAccessExpression(target) ? (checker.getSymbolAtLocation(target) ?? []) : [];
    });
}

/** The fields of structs that no code assigns to once a process has them. One with few values tells no objects apart. */
export function findFixedFields(source: Source, shapes: Shape[]): string[] {
    const structs = shapes.filter(({ kind }) => kind === Kind.structure);
    const hasManyValues = ({ type }: Part): boolean => shapes[type]?.kind !== Kind.boolean && !shapes[type]?.choices;
    const fixed = new Set(structs.flatMap(({ parts }) => parts.filter(hasManyValues).map(({ name }) => name)));
    const visit = (node: TS.Node): void => {
        for (const { name, valueDeclaration } of fieldsAssignedBy(source, node)) {
            // An async function reaches the process only through a function within it.
            const around = ts.findAncestor(node, ts.isFunctionLike);
            if (!around || ts.getCombinedModifierFlags(around) & ts.ModifierFlags.Async) return;
            if (!valueDeclaration || !ts.isClassLike(valueDeclaration.parent)) fixed.delete(name);
        }
    };
    for (const file of source.files) forEachNode(file, visit);
    return [...fixed];
}
