# Every Lua library function exists

**Problem.** Seventeen functions of Valkey's Lua libraries were `nil`, so that scripts could test for them. A heuristic on the text of errors then decided whether a
later `nil` came from one. A script that passed such a function as an optional argument got the default, without an error
([history](bugs/N3-r-commands-1-feature-test-refuses-script.md)).

| Option | Result |
|---|---|
| Refine the heuristic | Impossible: `decode or default` executes the same instructions as a feature test |
| Refuse the script when it reads the name | Breaks `if cjson.encode_sparse_array then ... end`, which ran |
| Define all as stubs that refuse when called | Breaks the same scripts, which then call the stub |
| **Implement them** | 16 of 17 work, and 11 new lines of `scripts.lua` compare them with Valkey 9.1. The heuristic is deleted |

`string.dump` refuses, because nothing can load its result. So do `decode_invalid_numbers(false)`, depths above 1,000, and `acl_check_cmd` for a command that the
script itself could not call, because the interpreter knows the script's permissions and not its user's role.

Valkey keeps the `cjson` settings across scripts and users. That would make a reply depend on which interpreter runs it, so each run starts with the defaults.

The comparison also showed that `cjson.encode` took a table with a key of 2^31 or more for a sparse array, and raised an error. Valkey encodes an object, which matters
for tables that are keyed by timestamps. That is fixed too.
