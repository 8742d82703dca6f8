// An object of a class fits an interface, and comes back from the state as plain data. That does no harm unless the
// program can tell. Each class for which it can gets a mark, and the state then refuses its objects.
import type TS from "typescript";
import type { Plan, Shape } from "./plan.js";
import { forEachNode, hasMembersOf, isObjectType, type Source } from "./source.js";
import { ts } from "./tools.js";

/** The names of the fields of each type that a process can hold. */
function findStoredFields({ processes, shapes }: Plan): string[][] {
    const partsOf = (type: number): Shape["parts"] => (shapes[type] as Shape).parts;
    const stored = new Set(processes.flatMap(({ state }) => partsOf(state).map(({ type }) => type)));
    for (const holder of stored) for (const { type } of partsOf(holder)) stored.add(type);
    return [...stored].map((type) => partsOf(type).map(({ name }) => name));
}

/** Whether a value of this type can be what is left of a stored object of the class. No field has a class's type. */
function mayBeStored(type: TS.Type, itsClass: TS.Type): boolean {
    if (type.isUnion()) return type.types.some((each) => mayBeStored(each, itsClass));
    const isClass = (type.getSymbol()?.flags ?? 0) & ts.SymbolFlags.Class;
    return isObjectType(type) && !isClass && hasMembersOf(itsClass, type);
}

export function markClassesWithBehaviour(source: Source, plan: Plan): void {
    const { checker, files } = source;
    const [classes, tests] = [[] as TS.ClassLikeDeclaration[], [] as TS.BinaryExpression[]];
    const calls: TS.CallExpression[] = [];
    const visit = (node: TS.Node): void => {
        if (ts.isCallExpression(node)) calls.push(node);
        if (ts.isClassLike(node) && !(ts.getCombinedModifierFlags(node) & ts.ModifierFlags.Ambient)) classes.push(node);
        if (ts.isBinaryExpression(node) && node.operatorToken.kind === ts.SyntaxKind.InstanceOfKeyword)
            tests.push(node);
    };
    for (const file of files) forEachNode(file, visit);
    const stored = findStoredFields(plan);
    /** A type guard's parameter is `unknown`, so what it is given counts instead. */
    const typesOf = (tested: TS.Node): TS.Type[] => {
        const [type, parameter] = [
            checker.getTypeAtLocation(tested),
            checker.getSymbolAtLocation(tested)?.valueDeclaration,
        ];
        if (!(type.flags & (ts.TypeFlags.Unknown | ts.TypeFlags.Any)) || !parameter || !ts.isParameter(parameter))
            return [type];
        return calls
            .filter((call) => checker.getResolvedSignature(call)?.declaration === parameter.parent)
            .flatMap((call) => call.arguments[parameter.parent.parameters.indexOf(parameter)] ?? [])
            .map((given) => checker.getTypeAtLocation(given));
    };
    for (const node of classes) {
        const declared = checker.getTypeAtLocation(node);
        const type = declared.getConstructSignatures()[0]?.getReturnType() ?? declared;
        const isTested = tests.some(
            ({ left, right }) =>
                checker.getTypeAtLocation(right).getSymbol()?.valueDeclaration === node &&
                typesOf(left).some((tested) => mayBeStored(tested, type)),
        );
        // A type that lacks one of these refuses the object anyway.
        const data = type
            .getProperties()
            .filter(
                ({ name, flags }) =>
                    flags & ts.SymbolFlags.Property && !(flags & ts.SymbolFlags.Optional) && !name.startsWith("#"),
            );
        const fields = new Set(stored.filter((names) => data.every(({ name }) => names.includes(name))).flat());
        const [base] = declared.getBaseTypes() ?? [];
        const collection = /^(Array|Map|Set|Date)$/.test(base?.getSymbol()?.name ?? "") ? base : undefined;
        const shows = (member: TS.ClassElement): boolean => {
            const name = member.name?.getText() ?? "";
            return (ts.isAccessor(member) && fields.has(name)) || collection?.getProperty(name) !== undefined;
        };
        if (!isTested && !node.members.some(shows)) continue;
        const mark = `Reflect.defineProperty(this.prototype, "__tandemClass", { value: "${node.name?.text ?? ""}" })`;
        source.insert(node.getSourceFile(), node.members.pos, ` static { ${mark}; }`);
    }
}
