-- Builds the environment of scripts. Returns the function that runs one, and that environment.
--
-- Scripts share one Lua state, so nothing that they can reach is writable. No result depends on an address or on a
-- clock. A library function whose time is not proportional to its allocations is charged before it runs.

local native = ...
local error, getmetatable, newproxy, next, pcall, rawget, select, setmetatable, tonumber, tostring, type, xpcall =
  error, getmetatable, newproxy, next, pcall, rawget, select, setmetatable, tonumber, tostring, type, xpcall
local charge, charge_pattern, refuse_script = native.charge, native.charge_pattern, native.refuse_script
local describe_error = native.describe_error
local find, gmatch, gsub, match, rep = string.find, string.gmatch, string.gsub, string.match, string.rep

local REFERENCE_TYPES = { table = true, ["function"] = true, userdata = true }
local MAX_DIRECT_ARGUMENT_COUNT = 4096

-- The globals that Valkey has, and this environment lacks. A script that reads one has no effect.
local UNSUPPORTED_GLOBALS = {
  collectgarbage = true, coroutine = true, gcinfo = true, load = true, loadstring = true, os = true, struct = true,
}

-- The state of the current run.
local object_ids, object_count, is_resp3, error_line

local function refuse_write()
  error("Attempt to modify a readonly table", 2)
end

local protected_tables = {}

-- The result is a userdata, because `rawset` and `table.insert` would bypass the metatable of a table.
local function protect_table(members)
  local proxy = newproxy(true)
  local metatable = getmetatable(proxy)
  metatable.__index, metatable.__newindex, metatable.__metatable = members, refuse_write, false
  protected_tables[proxy] = true
  return proxy
end

local function check_unprotected(value)
  if protected_tables[value] then refuse_script("the libraries and _G support only indexing") end
end

-- Errors ---------------------------------------------------------------------------------------------------------

local function finish_protected_call(is_successful, ...)
  if is_successful then return true, ... end
  local value = describe_error((...))
  if type(value) == "table" and type(rawget(value, "err")) == "string" then value = value.err end
  return false, value
end

-- The handler runs after the stack has unwound, because Lua counts no instructions during an error of the hook.
local function finish_handled_call(handler, is_successful, ...)
  if is_successful then return true, ... end
  local value, has_code = describe_error((...))
  return false, (select(2, finish_protected_call(pcall(handler, has_code and { err = value } or value))))
end

local function record_error_line(value)
  error_line = native.find_line()
  return value
end

local function format_error(value)
  local message, has_code = describe_error(value)
  if type(message) == "table" then
    message = rawget(message, "err")
    if type(message) ~= "string" then message = "ERR unknown error" end
  elseif not has_code then
    local location = type(value) == "userdata" and error_line and "user_script:" .. error_line .. ": " or ""
    message = "ERR " .. location .. (REFERENCE_TYPES[type(message)] and type(message) or tostring(message))
  end
  return error_line and message .. " script: on @user_script:" .. error_line .. "." or message
end

-- Base functions -------------------------------------------------------------------------------------------------

local function check_argument(value, expected_type, index, name)
  if type(value) == expected_type then return end
  error(("bad argument #%d to '%s' (%s expected, got %s)"):format(index, name, expected_type, type(value)), 3)
end

local function check_key(key, ...)
  if REFERENCE_TYPES[type(key)] then
    refuse_script("cannot iterate over a table with a key of type " .. type(key) .. ": its order depends on addresses")
  end
  return key, ...
end

local function iterate_checked(values, key)
  check_unprotected(values)
  return check_key(next(values, key))
end

local function get_raw_field(...)
  check_unprotected((...))
  return rawget(...)
end

local function convert_to_string(...)
  local value = ...
  if not REFERENCE_TYPES[type(value)] then return tostring(...) end
  local metatable = getmetatable(value)
  if type(metatable) == "table" and rawget(metatable, "__tostring") then return tostring(value) end
  object_ids = object_ids or {}
  if not object_ids[value] then
    object_count = object_count + 1
    object_ids[value] = object_count
  end
  return ("%s: 0x%08x"):format(type(value), object_ids[value])
end

local raw_unpack = unpack
local function unpack_range(...)
  local _, first, last = ...
  -- The length of such a range overflows in Lua 5.1.
  if (first or last) and not (math.abs(first or 1) < 2 ^ 30 and math.abs(last or 1) < 2 ^ 30) then
    if (last or 0) - (first or 1) >= 8000 then error("too many results to unpack", 2) end
    refuse_script("an index of unpack exceeds the limit of 2 ^ 30")
  end
  -- Each further argument would lower the limit of the results by one.
  return raw_unpack(...)
end

-- Standard libraries ---------------------------------------------------------------------------------------------

local concat, insert, remove, sort = table.concat, table.insert, table.remove, table.sort

-- C wraps a number around that does not fit its `int`. So a charge and its call both get the result of this function.
-- Any other value is left for the library to refuse.
local function clamp_integer(value)
  local number = tonumber(value or false)
  if not number then return value end
  return number ~= number and 0 or number > 2 ^ 31 - 1 and 2 ^ 31 - 1 or number < -2 ^ 31 and -2 ^ 31 or number
end

-- Charges for a C loop over the items of `values` from `first` on, at `cost` instructions each.
local function charge_items(values, first, cost)
  if type(values) == "table" and type(first) == "number" and #values - first > 16 then charge((#values - first) * cost) end
end

function string.find(text, pattern, start, is_plain)
  return find(text, pattern, (charge_pattern(text, pattern, start, is_plain and "plain" or "find")), is_plain)
end

function string.match(text, pattern, start)
  return match(text, pattern, (charge_pattern(text, pattern, start, "match")))
end

function string.gmatch(text, pattern)
  charge_pattern(text, pattern, 1, "gmatch")
  return gmatch(text, pattern)
end

function string.gsub(text, pattern, replacement, limit)
  local _, match_count = charge_pattern(text, pattern, 1, "gsub")
  limit = clamp_integer(limit)
  if type(limit) == "number" and limit < match_count then match_count = limit end
  if type(replacement) == "string" and #replacement > 4 then charge(match_count * #replacement / 4) end
  return gsub(text, pattern, replacement, limit)
end

function string.rep(text, count)
  count = clamp_integer(count)
  if type(count) == "number" then charge(count / 4) end
  return rep(text, count)
end

function table.insert(values, ...)
  if select("#", ...) ~= 2 then return insert(values, ...) end
  local index, value = ...
  index = clamp_integer(index)
  charge_items(values, index, 1 / 4)
  return insert(values, index, value)
end

function table.remove(values, index)
  index = clamp_integer(index)
  charge_items(values, index, 1 / 4)
  return remove(values, index)
end

function table.concat(values, separator, first, last)
  local text = concat(values, separator, first, last)
  -- The loop ends at the first absent item, so the memory limit bounds it, and it can be charged afterwards.
  local item_count = (clamp_integer(last) or #values) - (clamp_integer(first) or 1)
  if item_count > 16 then charge(item_count) end
  return text
end

local function compare_values(left, right)
  return left < right
end

-- The hook counts each comparison, because a Lua function makes it.
function table.sort(values, is_less)
  if is_less == nil then return sort(values, compare_values) end
  if type(is_less) ~= "function" then return sort(values, is_less) end
  return sort(values, function(left, right) return is_less(left, right) end)
end

function table.foreachi(values, visit)
  check_argument(values, "table", 1, "foreachi")
  check_argument(visit, "function", 2, "foreachi")
  for index = 1, #values do
    local result = visit(index, rawget(values, index))
    if result ~= nil then return result end
  end
end

function table.foreach(values, visit)
  check_unprotected(values)
  check_argument(values, "table", 1, "foreach")
  check_argument(visit, "function", 2, "foreach")
  for key, value in iterate_checked, values do
    local result = visit(key, value)
    if result ~= nil then return result end
  end
end

function table.maxn(values)
  check_argument(values, "table", 1, "maxn")
  local max_index = 0
  for key in next, values do
    if type(key) == "number" and key > max_index then max_index = key end
  end
  return max_index
end

function string.dump()
  refuse_script("string.dump is not supported")
end

string.gfind = string.gmatch
math.random, math.randomseed = native.random, native.randomseed
native.cmsgpack._NAME, native.cmsgpack._VERSION = "cmsgpack", "lua-cmsgpack 0.4.0"
native.cmsgpack._DESCRIPTION, native.cmsgpack._COPYRIGHT = "MessagePack for Lua", "The RushKV maintainers"
getmetatable("").__metatable = false

-- The server's API -----------------------------------------------------------------------------------------------

local function do_nothing() end

local redis = {
  REDIS_VERSION = "7.2.4", REDIS_VERSION_NUM = 0x070204,
  VALKEY_VERSION = "7.2.4", VALKEY_VERSION_NUM = 0x070204, SERVER_NAME = "rushkv",
  LOG_DEBUG = 0, LOG_VERBOSE = 1, LOG_NOTICE = 2, LOG_WARNING = 3, log = do_nothing, debug = do_nothing,
  REPL_NONE = 0, REPL_AOF = 1, REPL_REPLICA = 2, REPL_SLAVE = 2, REPL_ALL = 3,
}

function redis.sha1hex(...)
  if select("#", ...) == 0 then error({ err = "ERR wrong number of arguments" }) end
  return native.sha1hex(...)
end

function redis.pcall(...)
  local is_successful, result = pcall(redis.call, ...)
  return not is_successful and { err = (describe_error(result)) } or result
end

function redis.error_reply(message)
  if type(message) ~= "string" then return { err = "ERR wrong number or type of arguments" } end
  if message:sub(1, 1) == "-" then message = message:sub(2) end
  return { err = find(message, " ", 1, true) and message or "ERR " .. message }
end

function redis.status_reply(message)
  return type(message) == "string" and { ok = message } or redis.error_reply()
end

function redis.setresp(version)
  version = tonumber(version or false)
  if version ~= 2 and version ~= 3 then error({ err = "ERR RESP version must be 2 or 3." }) end
  is_resp3 = version == 3
  redis.call(native.protocol_marker, is_resp3)
end

function redis.acl_check_cmd(...)
  return redis.call(native.permission_marker, ...)
end

function redis.breakpoint()
  return false
end

function redis.replicate_commands()
  return true
end

function redis.set_repl(targets)
  targets = tonumber(targets or false) or redis.REPL_NONE
  if targets < 0 or targets > redis.REPL_ALL then error({ err = "ERR Invalid replication flags." }) end
  if targets ~= redis.REPL_ALL then refuse_script("all effects of a script are replicated") end
end

-- The environment ------------------------------------------------------------------------------------------------

local globals = {
  _VERSION = _VERSION, assert = assert, error = error, getmetatable = getmetatable, ipairs = ipairs,
  rawequal = rawequal, rawget = get_raw_field, rawset = rawset, select = select, setmetatable = setmetatable,
  tonumber = tonumber, type = type, next = iterate_checked, tostring = convert_to_string, unpack = unpack_range,
  KEYS = false, ARGV = false,
}

function globals.pairs(values)
  if type(values) ~= "table" then
    check_unprotected(values)
    check_argument(values, "table", 1, "pairs")
  end
  for key in next, values do
    if REFERENCE_TYPES[type(key)] then check_key(key) end
  end
  return next, values, nil
end

function globals.pcall(...)
  return finish_protected_call(pcall(...))
end

function globals.xpcall(body, handler)
  return finish_handled_call(handler, pcall(body))
end

local libraries = {
  string = string, table = table, math = math, redis = redis, server = redis, _G = globals,
  bit = native.bit, cjson = native.cjson, cmsgpack = native.cmsgpack,
}
for name, members in next, libraries do globals[name] = protect_table(members) end

local function read_absent_global(_, name)
  local message = "Script attempted to access nonexistent global variable '" .. convert_to_string(name) .. "'"
  if UNSUPPORTED_GLOBALS[name] then refuse_script(message) end
  error(message, 2)
end

setmetatable(globals, { __index = read_absent_global })

-- Returns a function that passes a long argument list to `call` as one table, which needs only one of mlua's 8,000 slots.
local function wrap_call(call)
  return function(...)
    local argument_count = select("#", ...)
    if argument_count <= MAX_DIRECT_ARGUMENT_COUNT then return call(...) end
    return call(native.argument_table_marker, { ... }, argument_count)
  end
end

local function run_script(script, call, keys, arguments, packs_arguments)
  if packs_arguments then call = wrap_call(call) end
  object_ids, object_count, is_resp3, error_line = nil, 0, false, nil
  redis.call, globals.KEYS, globals.ARGV = call, keys, arguments
  local is_successful, result = xpcall(script, record_error_line)
  -- Otherwise the next run would count them as a part of the interpreter.
  globals.KEYS, globals.ARGV, object_ids = false, false, nil
  if is_successful then return result, nil, is_resp3 end
  return nil, format_error(result), false
end

return run_script, setmetatable({}, { __index = globals, __newindex = refuse_write })
