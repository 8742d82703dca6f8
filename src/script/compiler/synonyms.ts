// `type Cancelled = Paid` makes no second message. A program that uses both names may take them for two.
import type TS from "typescript";
import { writtenTypeOf } from "./lookalikes.js";
import type { Shapes } from "./shapes.js";
import { forEachNode, withoutWrappers, type Source } from "./source.js";
import { ts } from "./tools.js";

export class Synonyms {
    /** By each message's own name, those under which it is sent or handled. */
    private readonly used = new Map<string, Set<string>>();
    private readonly sent: { own: string; name: string; node: TS.Node }[] = [];

    constructor(
        private readonly source: Source,
        private readonly shapes: Shapes,
    ) {}

    /** `node` is the type as it is written, or the value. */
    noteSent(message: TS.Type, node: TS.Node | undefined): void {
        if (!node) return;
        for (const name of this.namesIn(this.typeWrittenFor(node), message)) {
            this.add(message, name);
            this.sent.push({ own: this.ownNameOf(message), name, node });
        }
    }

    noteHandled(message: TS.Type, written: TS.TypeNode | undefined): void {
        for (const name of this.namesIn(written, message)) this.add(message, name);
    }

    requireOneNameEach(): void {
        for (const { own, name, node } of this.sent) {
            if (name === own || this.used.get(own)?.size === 1) continue;
            this.source.fail(
                node,
                `this would go as ${own}, for which ${name} is only another name. Write ${own}, or make a message ` +
                    `of its own with: interface ${name} extends ${own} {}`,
            );
        }
    }

    private ownNameOf(message: TS.Type): string {
        return this.shapes.nameOf(this.shapes.withoutReadonly(message)) ?? "";
    }

    private add(message: TS.Type, name: string): void {
        const own = this.ownNameOf(message);
        this.used.set(own, (this.used.get(own) ?? new Set<string>()).add(name));
    }

    private typeWrittenFor(wrapped: TS.Node): TS.Node | undefined {
        const [{ checker }, node] = [this.source, withoutWrappers(wrapped, true)];
        if (ts.isTypeNode(node)) return node;
        if (ts.isCallExpression(node)) return writtenTypeOf(checker.getResolvedSignature(node)?.declaration);
        const symbol = checker.getSymbolAtLocation(node);
        return writtenTypeOf(symbol ? this.source.resolve(symbol).valueDeclaration : node);
    }

    /** As "Cancelled" in `Promise<Cancelled | undefined>`. */
    private namesIn(written: TS.Node | undefined, message: TS.Type): string[] {
        const [{ checker }, names] = [this.source, [] as string[]];
        const visit = (node: TS.Node): void => {
            if (!ts.isTypeReferenceNode(node) || node.typeArguments) return;
            const [symbol, own] = [checker.getSymbolAtLocation(node.typeName), this.ownNameOf(message)];
            if (!symbol || this.ownNameOf(checker.getTypeFromTypeNode(node)) !== own) return;
            const { declarations, name } = this.source.resolve(symbol);
            const alias = declarations?.find(ts.isTypeAliasDeclaration);
            // One that picks from a union claims no message of its own.
            names.push(alias && !/^(Extract|Exclude)</.test(alias.type.getText()) ? name : own);
        };
        if (written) forEachNode(written, visit);
        return names;
    }
}
