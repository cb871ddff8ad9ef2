-- A Wireshark dissector for Capsule datagrams, wire format version 2. See docs/wireshark.md.
--
--   tshark -X lua_script:tools/wireshark/capsule.lua -r capture.pcap -V

local MAGIC = "CAPS"
local VERSION = 2
local HEADER_BYTES = 8
local WORD_BYTES = 8
local MAX_DATAGRAM_BYTES = 1248
local TRACE_FLAG = 1
local TRACE_STEP_BYTES = 24
local STATUS_MOVED = 33
local TARGET_OFFSET = 16

local RECORD_NAMES = {
  "program", "capsule", "probe", "reply", "forward", "short_capsule", "sender", "relay",
  "clock_query",
}
local PART_NAMES = { [0] = "whole", "first_fragment", "second_fragment" }

local STATUS_NAMES = {
  [0] = "ok", [1] = "forwarded", [2] = "dropped",
  [16] = "index_out_of_range", [17] = "endpoint_out_of_range", [18] = "repeat_out_of_range",
  [32] = "busy", [33] = "moved", [34] = "throttled", [35] = "no_lease", [36] = "needs_udp",
  [48] = "unknown_allocation", [49] = "access_denied", [50] = "wrong_epoch",
  [51] = "invalid_program", [52] = "unknown_array", [53] = "unsupported_version",
  [64] = "duplicate", [65] = "too_old", [66] = "unknown_sender",
}

local OPCODE_NAMES = {
  [0] = "reply", "forward", "drop", "jump", "jeq", "jne", "jlt", "jle", "jgt", "jge",
  "mov", "add", "sub", "mul", "add_sat", "sub_sat", "div", "mod", "and", "or", "xor", "min", "max",
  "shl", "shr", "eq", "ne", "lt", "le", "gt", "ge", "select", "hash", "scale", "rows", "row",
  "time", "nonce", "read", "write", "swap", "fetch_add", "fetch_sub", "add_fetch", "fetch_min",
  "fetch_max", "fetch_and", "fetch_or", "fetch_xor", "cas", "swap_lt", "swap_ge", "claim", "meter",
}

local protocol = Proto("capsule", "Capsule")
local fields = protocol.fields

-- Declares the field capsule.<name>, which has a fixed size unless `size` is nil.
local field_sizes = {}
local function declare_field(name, constructor, size, ...)
  local label = name:gsub("[_.]", " "):gsub("^%l", string.upper)
  fields[name] = constructor("capsule." .. name, label, ...)
  field_sizes[name] = size
end

for _, name in ipairs({
  "format_version", "instruction_count", "constant_count", "register_count", "argument_count",
  "result_count", "program_index", "instruction.destination", "instruction.array",
  "instruction.immediate", "trace.stage", "trace.instruction_index", "trace.array",
  "is_background", "hints",
}) do
  declare_field(name, ProtoField.uint8, 1)
end
for _, name in ipairs({
  "size", "payload_size", "instruction_index", "client_port", "moved_port",
}) do
  declare_field(name, ProtoField.uint16, 2)
end
for _, name in ipairs({
  "tenant_id", "epoch", "version", "trace.row", "unacknowledged_count",
}) do
  declare_field(name, ProtoField.uint32, 4)
end
for _, name in ipairs({
  "request_id", "argument", "result", "constant", "trace.old_value", "trace.new_value",
  "sequence", "forward_number", "execution_time_ns",
}) do
  declare_field(name, ProtoField.uint64, 8)
end
for _, name in ipairs({ "allocation_id", "sender_id", "stream_id", "fragment_id" }) do
  declare_field(name, ProtoField.uint64, 8, base.HEX)
end
declare_field("part", ProtoField.uint8, 1, base.DEC, PART_NAMES)
declare_field("type", ProtoField.uint8, 1, base.DEC, RECORD_NAMES)
declare_field("status", ProtoField.uint8, 1, base.DEC, STATUS_NAMES)
declare_field("instruction.opcode", ProtoField.uint8, 1, base.DEC, OPCODE_NAMES)
declare_field("flags", ProtoField.uint8, 1, base.HEX)
declare_field("client_ip", ProtoField.ipv4, 4)
declare_field("moved_ip", ProtoField.ipv4, 4)
declare_field("instruction.sources", ProtoField.bytes, 4)
declare_field("token", ProtoField.bytes, 16)
declare_field("secrets", ProtoField.bytes, 16)
declare_field("payload", ProtoField.bytes, nil)

local malformed = ProtoExpert.new("capsule.malformed", "Malformed datagram",
                                  expert.group.MALFORMED, expert.severity.ERROR)
protocol.experts = { malformed }

-- Adds the consecutive fields of `layout`, in which a number is a count of reserved bytes.
local function add_fields(tree, range, layout)
  local offset = 0
  for _, name in ipairs(layout) do
    if type(name) == "string" then tree:add_le(fields[name], range(offset, field_sizes[name])) end
    offset = offset + (field_sizes[name] or name)
  end
end

local function add_words(tree, range, name, offset, count)
  for index = 0, count - 1 do
    tree:add_le(fields[name], range(offset + index * WORD_BYTES, WORD_BYTES))
  end
  return offset + count * WORD_BYTES
end

local function dissect_program(tree, range)
  add_fields(tree, range, { "type", "instruction_count", "constant_count", "register_count",
                            "argument_count", "result_count" })
  local instruction_count = range(1, 1):uint()
  for index = 0, instruction_count - 1 do
    local instruction = range((index + 1) * WORD_BYTES, WORD_BYTES)
    local label = string.format("%d: %s", index, OPCODE_NAMES[instruction(0, 1):uint()] or "unknown")
    add_fields(tree:add(instruction, label), instruction,
               { "instruction.opcode", "instruction.destination", "instruction.sources",
                 "instruction.array", "instruction.immediate" })
  end
  add_words(tree, range, "constant", (instruction_count + 1) * WORD_BYTES, range(2, 1):uint())
end

local function add_payload(tree, range, offset)
  local size = range(4, 2):le_uint()
  if size > 0 then tree:add(fields.payload, range(offset, size)) end
end

local function dissect_request(tree, range, header_bytes)
  add_fields(tree, range, { "type", "flags", "argument_count", "program_index", "payload_size",
    "is_background", "hints", "request_id" })
  if header_bytes > TARGET_OFFSET then
    add_fields(tree, range(TARGET_OFFSET), { "allocation_id", "tenant_id", "epoch", "token" })
  end
  add_payload(tree, range, add_words(tree, range, "argument", header_bytes, range(2, 1):uint()))
end

local function dissect_reply(tree, range)
  add_fields(tree, range, { "type", "flags", "result_count", "status", "payload_size",
                            "instruction_index", "request_id", "epoch", "version" })
  local result_count, status = range(2, 1):uint(), range(3, 1):uint()
  tree:append_text(": " .. (STATUS_NAMES[status] or "unknown status"))
  local offset = add_words(tree, range, "result", 24, result_count)
  if status == STATUS_MOVED and result_count == 1 then
    add_fields(tree, range(24), { "moved_port", "moved_ip" })
  end
  if range(1, 1):uint() % (2 * TRACE_FLAG) < TRACE_FLAG then
    return add_payload(tree, range, offset)
  end
  for index = 0, math.floor(range(4, 2):le_uint() / TRACE_STEP_BYTES) - 1 do
    local step = range(offset + index * TRACE_STEP_BYTES, TRACE_STEP_BYTES)
    add_fields(tree:add(step, "Trace step " .. index), step,
               { "trace.stage", "trace.instruction_index", "trace.array", 1, "trace.row",
                 "trace.old_value", "trace.new_value" })
  end
end

local function dissect_forward(tree, range)
  add_fields(tree, range, { "type", "flags", "argument_count", "result_count", "payload_size",
                            "client_port", "request_id", "epoch", "version", "allocation_id",
                            "unacknowledged_count", "client_ip", "secrets", "stream_id",
                            "forward_number", "execution_time_ns" })
  local offset = add_words(tree, range, "argument", 80, range(2, 1):uint())
  add_payload(tree, range, add_words(tree, range, "result", offset, range(3, 1):uint()))
end

local function dissect_sender(tree, range)
  add_fields(tree, range, { "type", 3, "unacknowledged_count", "sender_id", "sequence" })
end

-- By record type. `counts` are the offsets of the bytes that count the words after the header.
local RECORD_FORMATS = {
  { dissect = dissect_program, header_bytes = 8, counts = { 1, 2 } },
  { dissect = dissect_request, header_bytes = 48, counts = { 2 }, has_payload = true },
  { dissect = dissect_request, header_bytes = 48, counts = { 2 }, has_payload = true },
  { dissect = dissect_reply, header_bytes = 24, counts = { 2 }, has_payload = true },
  { dissect = dissect_forward, header_bytes = 80, counts = { 2, 3 }, has_payload = true },
  { dissect = dissect_request, header_bytes = TARGET_OFFSET, counts = { 2 }, has_payload = true },
  { dissect = dissect_sender, header_bytes = 24, counts = {} },
  { dissect = dissect_request, header_bytes = 48, counts = { 2 }, has_payload = true },
  { dissect = dissect_request, header_bytes = 48, counts = { 2 }, has_payload = true },
}

-- `header` holds at least the first word of the record.
local function get_record_size(format, header)
  local word_count = format.has_payload and math.ceil(header(4, 2):le_uint() / WORD_BYTES) or 0
  for _, offset in ipairs(format.counts) do word_count = word_count + header(offset, 1):uint() end
  return format.header_bytes + word_count * WORD_BYTES
end

-- These two add to `record_counts`, by record type. They return nil, or what is malformed.
local function dissect_records(tree, range, offset, size, record_counts)
  while offset < size do
    local record_type = range(offset, 1):uint()
    local format = RECORD_FORMATS[record_type]
    if not format then return "unknown record type " .. record_type end
    local record_size = size - offset >= WORD_BYTES and get_record_size(format, range(offset))
    if not record_size or offset + record_size > size then return "a record exceeds the size" end
    local record = range(offset, record_size)
    format.dissect(tree:add(record, "Record: " .. RECORD_NAMES[record_type]), record,
                   format.header_bytes)
    record_counts[record_type] = (record_counts[record_type] or 0) + 1
    offset = offset + record_size
  end
end

local function dissect_datagram(tree, range, record_counts)
  if range:len() < HEADER_BYTES or range(0, 4):string() ~= MAGIC then return "no datagram header" end
  add_fields(tree, range, { 4, "format_version", "part", "size" })
  if range(4, 1):uint() ~= VERSION then return "unsupported format version" end
  local size = range(6, 2):le_uint()
  if size > range:len() then return "the size exceeds the captured bytes" end
  if range(5, 1):uint() ~= 0 then
    if size < HEADER_BYTES + WORD_BYTES then return "no fragment ID" end
    record_counts.fragment = (record_counts.fragment or 0) + 1
    return add_fields(tree, range, { HEADER_BYTES, "fragment_id" })
  end
  return dissect_records(tree, range, HEADER_BYTES, size, record_counts)
end

function protocol.dissector(buffer, packet_info, root)
  packet_info.cols.protocol = "Capsule"
  local record_counts = {}
  -- A capture on the sender or on loopback shows a whole GSO send as one UDP packet.
  for offset = 0, buffer:len() - 1, MAX_DATAGRAM_BYTES do
    local range = buffer(offset, math.min(MAX_DATAGRAM_BYTES, buffer:len() - offset))
    local tree = root:add(protocol, range)
    local problem = dissect_datagram(tree, range, record_counts)
    if problem then tree:add_proto_expert_info(malformed, problem) end
  end
  local parts = {}
  for record_type, name in ipairs(RECORD_NAMES) do
    if record_counts[record_type] then
      table.insert(parts, name .. "=" .. record_counts[record_type])
    end
  end
  if record_counts.fragment then table.insert(parts, "fragment=" .. record_counts.fragment) end
  packet_info.cols.info = table.concat(parts, " ")
end

protocol:register_heuristic("udp", function(buffer, packet_info, root)
  if buffer:len() < HEADER_BYTES or buffer(0, 4):string() ~= MAGIC then return false end
  protocol.dissector(buffer, packet_info, root)
  return true
end)
DissectorTable.get("udp.port"):add_for_decode_as(protocol)
