// An object of a class fits an interface, and comes back from the state as plain data. That does no harm unless the
// program can tell. Each class for which it can gets a mark, and the state then refuses its objects.
import type TS from "typescript";
import type { Shape } from "./plan.js";
import { forEachNode, type Source } from "./source.js";
import { ts } from "./tools.js";

export function markClassesWithBehaviour(source: Source, shapes: Shape[]): void {
    const { checker, files } = source;
    const [classes, tested] = [[] as TS.ClassLikeDeclaration[], new Set<TS.Node | undefined>()];
    const visit = (node: TS.Node): void => {
        if (ts.isClassLike(node) && !(ts.getCombinedModifierFlags(node) & ts.ModifierFlags.Ambient)) classes.push(node);
        if (!ts.isBinaryExpression(node) || node.operatorToken.kind !== ts.SyntaxKind.InstanceOfKeyword) return;
        // What is caught has no type, and does not come from the state.
        if (source.mayBeObject(node.left))
            tested.add(checker.getTypeAtLocation(node.right).getSymbol()?.valueDeclaration);
    };
    for (const file of files) forEachNode(file, visit);
    const fields = new Set(shapes.flatMap(({ parts }) => parts.map(({ name }) => name)));
    for (const node of classes) {
        const [base] = checker.getTypeAtLocation(node).getBaseTypes() ?? [];
        const collection = /^(Array|Map|Set|Date)$/.test(base?.getSymbol()?.name ?? "") ? base : undefined;
        const shows = (member: TS.ClassElement): boolean => {
            const name = member.name?.getText() ?? "";
            return (ts.isAccessor(member) && fields.has(name)) || collection?.getProperty(name) !== undefined;
        };
        if (!tested.has(node) && !node.members.some(shows)) continue;
        const mark = `Reflect.defineProperty(this.prototype, "__tandemClass", { value: "${node.name?.text ?? ""}" })`;
        source.insert(node.getSourceFile(), node.members.pos, ` static { ${mark}; }`);
    }
}
