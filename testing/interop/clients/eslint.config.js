// For all of the project's JavaScript. `make lint` runs it from the top folder.
import js from "@eslint/js";
import globals from "globals";

export default [
  js.configs.recommended,
  { files: ["crates/**/*.js"], languageOptions: { globals: globals.browser } },
  { files: ["testing/**/*.{js,cjs}"], languageOptions: { globals: globals.node } },
];
