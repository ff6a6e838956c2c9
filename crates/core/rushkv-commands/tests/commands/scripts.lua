-- One script per line, for the comparison with Valkey. Each gets two keys, and the arguments `5` and `text`.

-- Results
return {1, 2.7, -2.7, true, false, 'x', {ok = 'y'}, {err = 'z'}, {{}, {type}}, nil, 3}
return {KEYS, ARGV, #KEYS, _VERSION, redis.REDIS_VERSION, redis.replicate_commands(), server.LOG_WARNING}
return {{double = 1.5}, {map = {b = {2}}}, {set = {a = true}}}
return
return {err = 'no code'}
return {redis.error_reply('text'), redis.error_reply('-CODE text'), redis.error_reply(1), redis.status_reply('a b')}
redis.setresp(3) return {true, false}

-- Calls
redis.call('SET', KEYS[1], ARGV[1], 'NX') return {redis.call('INCRBY', KEYS[1], 2), redis.call('GET', KEYS[2])}
return {redis.call('set', KEYS[1], 'v'), redis.call('TYPE', KEYS[1]).ok, redis.call('DEL', KEYS[1], KEYS[2])}
for i = 1, 9 do redis.call('LPUSH', KEYS[1], i) end redis.call('LMOVE', KEYS[1], KEYS[2], 'RIGHT', 'LEFT') return {redis.call('LRANGE', KEYS[1], 0, -1), redis.call('LLEN', KEYS[2])}
return {redis.call('BLPOP', KEYS[1], 0), redis.call('RPUSH', KEYS[1], 'a')}
return redis.call('INCR', '{t}undeclared')
local items = {} for i = 1, 7000 do items[i] = 'i' .. i end return redis.call('RPUSH', KEYS[1], unpack(items))
return {redis.call('ECHO', 0.1), redis.call('ECHO', 1e15), redis.call('ECHO', 1e21), redis.call('ECHO', 1 / 3), redis.call('ECHO', 1 / 0), redis.call('ECHO', 1700000000123.5)}
redis.call('ZADD', KEYS[1], 1.5, 'm') redis.call('HSET', KEYS[2], 'f', 'v') redis.setresp(3) return {redis.call('ZSCORE', KEYS[1], 'm'), redis.call('HGETALL', KEYS[2]), type(redis.call('HGET', KEYS[2], 'x'))}
redis.call('SADD', KEYS[1], 'm') redis.setresp(3) return redis.call('SMEMBERS', KEYS[1]).set.m
if redis.call('INCR', KEYS[1]) == 1 then error('the increment stays') end return redis.call('GET', KEYS[1])

-- Errors
return (
return undefined
global = 1
redis.call = nil
string.rep = nil
error('text')
local x = 1<newline>error({err = 'CODE text'})
error({})
error()
return nil + 1
redis.call('SET', KEYS[1], 'v') return redis.call('INCR', KEYS[1])
redis.call('SET', KEYS[1], 'v') return {redis.pcall('LPOP', KEYS[1]), pcall(redis.call, 'INCR', KEYS[1])}
return redis.call('NOSUCHCOMMAND')
return redis.call('GET')
return redis.call()
return redis.pcall('GET', {})
return {select(2, pcall(error, {code = 7})).code, xpcall(function() error('a', 0) end, function(text) return text .. 'b' end)}
local function recurse() return 1 + recurse() end return (pcall(recurse))
#!lua flags=no-writes,allow-oom<newline>return redis.call('DEL', KEYS[1])
#!lua flags=unknown<newline>return 1
#!lua<newline>return 1

-- Libraries
local names = {} for name in pairs({a = 1, bb = 2, ccc = 3, 7, [2.5] = 4}) do names[#names + 1] = tostring(name) end table.sort(names) return {names, next({}) == nil, next({5})}
local values = {3, 1, 2} table.sort(values) table.insert(values, 1, 0) return {table.concat(values, ','), unpack(values, 2, 3)}
return {('a,b'):gsub('%a', '%0%0'), ('k=v'):match('^(.-)=(.*)$'), ('a.b'):find('.', 1, true), ('%5.2f'):format(1), ('ab'):rep(2), string.find(123, 2)}
local words = {} for word in ('f(a(b)) THE end]'):gmatch('%f[%w]%w+') do words[#words + 1] = word end return {words, ('f(a(b))'):match('%b()'), ('aa]'):match('(a)%1[]]')}
return {pcall(string.find, 'a', '[a') == false, pcall(string.gsub, 'a', 'a', '%2') == false, pcall(unpack, {}, -2, 2147483647) == false}
return {redis.sha1hex(''), redis.sha1hex(ARGV[2]), math.floor(-1.5), tostring(setmetatable({}, {__tostring = function() return 'custom' end}))}
return {bit.tohex(255), bit.tohex(-1, -4), bit.band(2 ^ 32 + 3, 7, 6), bit.bor(1, 4), bit.bxor(5, 1), bit.bnot(0), bit.lshift(1, 31), bit.rshift(-1, 28), bit.arshift(-16, 2), bit.rol(1, 33), bit.ror(1, 1), bit.bswap(1), bit.tobit(2 ^ 31)}
return cjson.encode({1, {}, {b = {1.5, true, false}}, 'a/"\n\r\t\b\f\1\11\127\200', cjson.null, 1e14, 1 / 3, 1e20, 1700000000123, {[1] = 1, [4] = 2}, {[1.5] = 1}})
local value = cjson.decode(' {"a": [1, -2.5e1, null, "\\u00e9\\ud83d\\ude00\\/"], "b": {}} ') return {value.a[3] == cjson.null, cjson.encode(value.a), cjson.encode(value.b)}
return cjson.encode({[1] = 1, [400] = 2})
return cjson.encode({[true] = 1})
return cjson.encode(0 / 0)
return cjson.encode(type)
local cycle = {} cycle[1] = cycle return {pcall(cjson.encode, cycle) == false, pcall(cjson.decode, '{"a":}') == false, pcall(cjson.decode, ('['):rep(5000)) == false}
return cmsgpack.pack(1, -1, 300, -40000, 1.5, 0.1, 'a', ('x'):rep(40), {}, {1, {2}}, {a = 1}, {[2] = 1}, nil, true, 2 ^ 53, 2 ^ 63, type)
local cycle = {} cycle[1] = cycle return cmsgpack.pack(cycle)
return cjson.encode({cmsgpack.unpack(cmsgpack.pack({a = {1, -300, 0.1, 1.5}}, 'text', false, 2 ^ 40))})
return cmsgpack.unpack('\146\1')
return {{big_number = '12345678901234567890123'}, {big_number = '1\r\n2'}, {big_number = 1}}
return {{verbatim_string = {format = 'md', string = 'a\r\nb'}}, {verbatim_string = {format = 'text', string = ''}}, {verbatim_string = {string = 'a'}}}
local items = {1, 2, 3} table.insert(items, '2', 7) table.insert(items, 9) table.insert(items, 2.9, 8) return {table.remove(items), table.remove(items, 1), table.remove(items, 9) == nil, select('#', table.remove({})), items}
local sum = 0 return {table.foreachi({5, 6, 7}, function(index, value) sum = sum + value if index == 2 then return sum end end), table.maxn({1, [7.5] = 1, a = 1}), table.concat({1, 2, 3}, ',', '2')}
local items = {'b', 'c', 'a'} table.sort(items, function(left, right) return left > right end) return {items, pcall(table.sort, {1, 'a'}) == false, pcall(table.sort, {1, 2}, 1) == false, pcall(table.insert, {}) == false, pcall(string.rep, 'a') == false}
return {('a'):rep(-1), ('a'):rep('2'), ('a'):rep(2.9), ('aaa'):gsub('a', 'longer', 2), ('abc'):find('', 9), ('abc'):find('b', -2), ('abc'):match('.', 2.9), ('abc'):find('a', 0)}
return {redis.pcall(true), redis.pcall(cjson.null, true)}
redis.setresp('3') return {redis.sha1hex(false), redis.sha1hex(1.5), (pcall(redis.sha1hex)), bit.lshift(1, 2, 3), bit.ror(4, 1, 'a')}
return {cjson.encode(cjson.decode('{"\255": ["a\n\\"\\u00e9", true, null, 2, ""]}')), cjson.decode('[1]\0text'), cjson.decode('+15551234')}
local items = cjson.decode('[NaN, -Infinity, +1, 01, 1., 0x1f, 1e999, "7"]') for i = 1, #items do items[i] = tostring(items[i]) end return items
local results = {} for i, text in ipairs({'', 'text', 'info', '.5', '1 2', '[1,]', '{1: 2}', '0x', '0x1-', '"\255', '"\\\255"', '1\0'}) do results[i] = pcall(cjson.decode, text) end return results
return {xpcall(function() redis.call('INCRBY', KEYS[1], 'a') end, function(failure) return {type(failure), failure.err} end)}
return {bit.tobit(2 ^ 51 + 3), bit.tobit(2 ^ 53 + 6), bit.tobit(1e18), bit.tobit(-1e30), bit.tobit(2.5), bit.tobit(-1.5)}

-- Valkey keeps the settings of cjson between scripts, so these lines change only those of a copy.
local names = {} for library, text in pairs({cjson = 'decode_invalid_numbers decode_max_depth encode_invalid_numbers encode_keep_buffer encode_max_depth encode_number_precision encode_sparse_array new', cmsgpack = 'unpack_limit unpack_one', redis = 'acl_check_cmd breakpoint debug', string = 'dump gfind', table = 'foreach'}) do for name in text:gmatch('%S+') do names[#names + 1] = name .. ' ' .. type(_G[library][name]) end end table.sort(names) return names
return {{cjson.encode_sparse_array()}, cjson.encode_max_depth(), cjson.decode_max_depth(), cjson.encode_number_precision(), cjson.encode_keep_buffer(), cjson.encode_invalid_numbers(), cjson.decode_invalid_numbers('on')}
local json = cjson.new() return {{json.encode_sparse_array(true)}, json.encode({[11] = 1}), {json.encode_sparse_array(nil, 0)}, json.encode({[12] = 1}), (pcall(cjson.encode, {[11] = 1})), json._NAME, json.null == cjson.null}
local json = cjson.new() return {json.encode_number_precision(3), json.encode({1.23456, 999, 12345, -0.00001234}), (pcall(json.encode_number_precision, 15)), (pcall(json.encode_keep_buffer, 'a')), (pcall(json.encode_max_depth, 1, 2))}
local json = cjson.new() return {json.encode_invalid_numbers('null'), json.encode({1 / 0}), json.encode_invalid_numbers(true), json.encode({1 / 0, -1 / 0}), json.encode_invalid_numbers('off'), (pcall(json.encode, 1 / 0))}
local json = cjson.new() json.encode_max_depth(2) json.decode_max_depth(2) return {json.encode({{1}}), (pcall(json.encode, {{{1}}})), json.decode('[[1]]'), (pcall(json.decode, '[{"a":[1]}]')), (pcall(json.decode, '[[[NaN]]]'))}
return {cjson.encode({[1700000000123456] = 1}), cjson.encode({[2 ^ 31] = 1}), (pcall(cjson.encode, {[2 ^ 31 - 1] = 1}))}
return {{cmsgpack.unpack_one('\1\2')}, {cmsgpack.unpack_one('\1\2', 1)}, {cmsgpack.unpack_one('\1\2', 2)}, (pcall(cmsgpack.unpack_one, '\1', 2)), (pcall(cmsgpack.unpack_one, '\1', -1))}
return {{cmsgpack.unpack_limit('\1\2\3', 2)}, {cmsgpack.unpack_limit('\1\2\3', 0)}, {cmsgpack.unpack_limit('\1\2\3', 0, 1)}, {cmsgpack.unpack_limit('\1\2\3', 9, 1)}}
return {redis.acl_check_cmd('SET', 'other', 1), redis.acl_check_cmd('GET', KEYS[1]), (pcall(redis.acl_check_cmd, 'NOSUCHCOMMAND')), (pcall(redis.acl_check_cmd)), redis.breakpoint(), select('#', redis.debug('text'))}
local items = {'a', 'b'} for word in ('c d'):gfind('%a') do items[#items + 1] = word end return {items, table.foreach({5, 6, 7}, function(key, value) if key == 2 then return value end end)}
