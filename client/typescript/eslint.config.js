import js from "@eslint/js";
import globals from "globals";
import typescript from "typescript-eslint";

export default [
  { ignores: ["dist"] },
  js.configs.recommended,
  ...typescript.configs.recommended,
  { ignores: ["**/console/*"], languageOptions: { globals: globals.node } },
  { files: ["**/console/*.js"], languageOptions: { globals: globals.browser } },
];
