// Users' messages and states: as JSON, in the field encoding, and the descriptions of their types.
#include <boost/json/parse.hpp>

#include "gateway/http/text.hpp"
#include "module/schema/json_reader.hpp"
#include "module/schema/utf8.hpp"
#include "schema/samples.hpp"
#include "targets.hpp"

namespace tandem::fuzz {
namespace {

using samples::Everything;
using schema::Schema;

const Schema& sample_schema() {
    static const Schema schema = samples::schema_of<Everything, Everything>();
    return schema;
}

// By another's parser. Its numbers and depth have limits that JSON's do not.
bool is_json(ByteView text) {
    boost::json::error_code error;
    boost::json::parse(text, error, {}, {.max_depth = 4096});
    return !error || error == boost::json::error::exponent_overflow;
}

bool json_syntax(ByteView input) try {
    schema::JsonReader reader(input);
    reader.skip();
    reader.expect_end();
    TANDEM_CHECK(is_json(input.substr(input.starts_with("\xEF\xBB\xBF") ? 3 : 0)));
    return true;
} catch (const schema::JsonError&) {
    return false;
}

// What the gateway lets in, the handler can read. It can be shown, and that text means the same again.
bool json_message(ByteView input) {
    const Schema& schema = sample_schema();
    const schema::Process& process = schema.processes().front();
    Buffer message;
    if (schema::message_from_json(schema, process.accepts.front(), input, message)) {
        TANDEM_CHECK(message.empty());
        return false;
    }
    TANDEM_CHECK(!schema::validate_input(schema, process, message.view()));
    TANDEM_CHECK(decode_message<Everything>(message.view()).has_value());
    Buffer json;
    Buffer again;
    TANDEM_CHECK(!schema::value_to_json(schema, process.state, message.view().substr(schema::fingerprint_size), json));
    TANDEM_CHECK(!schema::message_from_json(schema, process.accepts.front(), json.view(), again));
    TANDEM_CHECK(again.view() == message.view());
    return true;
}

// The input is the body of a service's answer. The asker can read the reply, or else the text of the refusal.
bool service_reply(ByteView input) {
    const Schema& schema = sample_schema();
    const schema::Process& process = schema.processes().front();
    TANDEM_CHECK(gateway::is_utf8(schema::with_stray_bytes_escaped(input)));
    Buffer strict;
    Buffer reply;
    const bool is_an_input = !schema::message_from_json(schema, process.accepts.front(), input, strict);
    const bool is_a_reply = !schema::reply_from_json(schema, process.accepts.front(), input, reply);
    TANDEM_CHECK(!is_an_input || reply.view() == strict.view());
    TANDEM_CHECK(is_a_reply ? decode_message<Everything>(reply.view()).has_value() : reply.empty());
    return is_a_reply;
}

// The same as json_message, for a message from a binary client.
bool fields(ByteView input) {
    const Schema& schema = sample_schema();
    const schema::Process& process = schema.processes().front();
    const bool is_valid = !schema::validate_input(schema, process, input);
    const bool decodes = decode_message<Everything>(input).has_value();
    Buffer json;
    Buffer carried;
    const bool shows = !schema::message_to_json(schema, input, json);
    const bool carries = !schema::transcode_message(schema, input, schema, process, carried);
    TANDEM_CHECK(!shows || is_json(json.view()));
    Buffer some;
    const ByteView body = input.substr(std::min(input.size(), schema::fingerprint_size));
    const std::vector<std::string> names{"text", "tree"};
    TANDEM_CHECK(schema::fields_to_json(schema, process.state, body, names, some, &schema) || is_json(some.view()));
    TANDEM_CHECK(!is_valid || (decodes && shows && carries));
    return is_valid;
}

// A binary client describes its own types, and its messages are then converted by that description.
bool description(ByteView input) {
    wire::Reader reader(input);
    const auto described = reader.get<ByteView>();
    std::optional<Schema> theirs;
    try {
        theirs.emplace(described);
    } catch (const std::runtime_error&) {
        return false;
    }
    const Schema& ours = sample_schema();
    static_cast<void>(schema::check_upgrade(ours, *theirs));
    static_cast<void>(schema::check_upgrade(*theirs, ours));
    Buffer out;
    static_cast<void>(schema::message_to_json(*theirs, reader.rest(), out));
    static_cast<void>(schema::transcode_message(*theirs, reader.rest(), ours, ours.processes().front(), out));
    for (const schema::Process& process : theirs->processes()) {
        static_cast<void>(schema::transcode_message(ours, encode_message(samples::filled()), *theirs, process, out));
    }
    return true;
}

Seeds json_seeds() {
    return {std::string(samples::filled_json), R"({"text":"\ud83d\ude00\u0000","big":-1.0e3,"maybe":null})"};
}

Seeds service_reply_seeds() {
    return {std::string(samples::filled_json), " ",
            R"({"unknown":[{"text":1},"\u00e9"],"text":"a","tree":{"x":null}})"};
}

}  // namespace

std::vector<Target> field_targets() {
    return {{"json_syntax", json_syntax, json_seeds},
            {"json_message", json_message, json_seeds},
            {"service_reply", service_reply, service_reply_seeds},
            {"fields", fields, [] { return Seeds{encode_message(samples::filled())}; }},
            {"description", description,
             [] { return Seeds{wire::encode(sample_schema().encoded()) + encode_message(samples::filled())}; }}};
}

}  // namespace tandem::fuzz
