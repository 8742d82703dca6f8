import js from "@eslint/js";
import ts from "typescript-eslint";

const markupSinks = ["innerHTML", "outerHTML", "insertAdjacentHTML", "srcdoc"];

export default ts.config(js.configs.recommended, ts.configs.strictTypeChecked, {
    languageOptions: { parserOptions: { project: "scripts/web/tsconfig.json" } },
    rules: {
        "@typescript-eslint/explicit-function-return-type": ["error", { allowExpressions: true }],
        "@typescript-eslint/no-confusing-void-expression": ["error", { ignoreArrowShorthand: true }],
        "@typescript-eslint/no-floating-promises": ["error", { allowForKnownSafeCalls: ["test"] }],
        "@typescript-eslint/restrict-template-expressions": ["error", { allowNumber: true }],
        "no-restricted-properties": [
            "error",
            ...markupSinks.map((property) => ({ property, message: "Names and payloads must stay text." })),
        ],
    },
});
