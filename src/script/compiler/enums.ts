// The members of numeric enums, and where a type has them.
import type TS from "typescript";
import { ts } from "./tools.js";

type Member = [name: string, number: number];

/** Of an enum, or of one of its members. */
export function enumOf(type: TS.Type): TS.EnumDeclaration | undefined {
    const declaration = type.flags & ts.TypeFlags.EnumLike ? type.symbol.valueDeclaration : undefined;
    return declaration && ts.findAncestor(declaration, ts.isEnumDeclaration);
}

export function membersOf(checker: TS.TypeChecker, declaration: TS.EnumDeclaration): Member[] {
    return declaration.members.flatMap((member): Member[] => {
        const number = checker.getConstantValue(member);
        return typeof number === "number" ? [[(member.name as TS.Identifier).text, number]] : [];
    });
}

/** Those that the types can be, named as in "Band.Day". TypeScript 4.8 has no types for members such as `1 << 2`. */
export function membersIn(checker: TS.TypeChecker, types: TS.Type[]): Member[] {
    return types.flatMap((type) => {
        const declaration = enumOf(type);
        if (!declaration || !(type.flags & ts.TypeFlags.NumberLike)) return [];
        return membersOf(checker, declaration)
            .filter(([, number]) => Number.isSafeInteger(number) && (!type.isNumberLiteral() || type.value === number))
            .map(([name, number]): Member => [`${declaration.name.text}.${name}`, number]);
    });
}

/** Those that name a struct's fields, as in Record<Band, Int> or { [Band.Day]: 0 }. */
export function membersInKeys(checker: TS.TypeChecker, struct: TS.Type): Member[] {
    // No public call gives a property's key. TypeScript 4 keeps it in the symbol, and 5 in the symbol's links.
    interface Keyed {
        nameType?: TS.Type;
        links?: Keyed;
    }
    const keys = (struct.getProperties() as Keyed[]).flatMap((property) => (property.links ?? property).nameType ?? []);
    return membersIn(checker, keys);
}
