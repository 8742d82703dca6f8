// The pieces of text that Tandem takes apart itself, after or without a library.
#include <boost/json/parse.hpp>

#include "client/rest/layout_json.hpp"
#include "client/rest/output_reader.hpp"
#include "gateway/consumers.hpp"
#include "gateway/http/accept.hpp"
#include "gateway/http/identity.hpp"
#include "gateway/http/json_fields.hpp"
#include "gateway/http/target.hpp"
#include "gateway/http/text.hpp"
#include "gateway/refusal.hpp"
#include "io/config/box_config.hpp"
#include "io/etcd/api.hpp"
#include "targets.hpp"
#include "tools/cli/moment.hpp"

namespace tandem::fuzz {
namespace {

bool request_target(ByteView input) try {
    const gateway::Target target(input);
    static_cast<void>(target.count("after"));
    static_cast<void>(target.flag("state"));
    target.allow_only("after state");
    if (!target.matches("/v1/processes/*/*")) return false;
    gateway::checked_type_of(target.segments()[2] + "/" + target.segments()[3]);
    return true;
} catch (const gateway::Refusal&) {
    return false;
}

bool batch_line(ByteView input) try {
    std::string to;
    std::uint64_t seq = 0;
    bool skip = false;
    std::vector<std::string> gone;
    gateway::RawJson body;
    gateway::read_json_fields(
        input, {{"to", &to}, {"seq", &seq}, {"body", &body}, {"skip", &skip, false}, {"gone", &gone, false}});
    TANDEM_CHECK(gateway::is_utf8(to) && input.find(body.text) != ByteView::npos);
    return true;
} catch (const gateway::Refusal&) {
    return false;
}

// Any bytes become one line of valid JSON, and UTF-8 comes back unchanged.
bool quoted_text(ByteView input) {
    const std::string quoted = gateway::json_string(input);
    const boost::json::value text = boost::json::parse(quoted);
    TANDEM_CHECK(quoted.find_first_of("\r\n") == std::string::npos);
    TANDEM_CHECK(gateway::is_utf8(input) == (text.as_string() == input));
    return gateway::is_utf8(input);
}

bool event_stream(ByteView input) try {
    std::string unread(input);
    while (rest::take_event(unread)) TANDEM_CHECK(unread.size() < input.size());
    return unread.empty();
} catch (const std::runtime_error&) {
    return false;
}

bool consumer_id(ByteView input) try {
    Buffer again;
    if (const auto bookmark = gateway::bookmark_of("c", input)) gateway::append_id("c", *bookmark, again);
    TANDEM_CHECK(again.view() == input);
    return true;
} catch (const gateway::Refusal&) {
    return false;
}

Seeds consumer_id_seeds() {
    Buffer id;
    gateway::append_id("c", {{1'799'258'400'000'000, 7}, 1}, id);
    return {std::string(id.view())};
}

bool accept_header(ByteView input) {
    boost::beast::http::fields headers;
    headers.insert("Accept", input.substr(0, 16'384));  // A gateway takes no longer ones.
    return gateway::accepts_lines_with(headers, "order", "any");
}

// An operator writes these, and so does a bucket in its listings.
bool moment(ByteView input) try {
    return cli::parse_moment(std::string(input), WallTime(std::chrono::hours(500'000))) > WallTime{};
} catch (const std::runtime_error&) {
    return false;
}

bool box_address(ByteView input) try {
    check_boxes({parse_box_address(input)});
    return true;
} catch (const std::runtime_error&) {
    return false;
}

bool etcd_url(ByteView input) try { return !parse_etcd_url(input).host.empty(); } catch (const std::runtime_error&) {
    return false;
}

// The input is a body and an Idempotency-Key. White space around a body does not make it another input.
bool input_identity(ByteView input) try {
    TANDEM_CHECK(!gateway::unquoted_key(input).empty());
    const InputDigest digest = gateway::digests_of_json("Add", input).by_value;
    TANDEM_CHECK(digest != 0 && digest == gateway::digests_of_json("Add", std::string(input) + " \n").by_value);
    return true;
} catch (const gateway::Refusal&) {
    return false;
}

// In any layout that is accepted, each shard owns the two ends of its range.
bool splits(ByteView input) {
    Layout layout;
    try {
        layout = rest::layout_from(6, boost::json::parse(input));
    } catch (const std::exception&) {
        return false;
    }
    for (ShardId shard = 0; shard < layout.size(); ++shard) {
        const auto [from, to] = layout.range_of(shard);
        for (const std::uint64_t end : {from, to - 1}) TANDEM_CHECK(layout.shard_at(static_cast<Point>(end)) == shard);
    }
    return true;
}

bool etcd_reply(ByteView input) {
    boost::json::error_code error;
    const boost::json::value reply = boost::json::parse(input, error);
    static_cast<void>(etcd::read_status(reply));
    static_cast<void>(etcd::read_swap(reply));
    static_cast<void>(etcd::read_version(reply));
    static_cast<void>(etcd::read_members(reply));
    return !error;
}

Seeds etcd_seeds() {
    return {R"({"header":{"member_id":"7","revision":"9"},"leader":"7","raftTerm":"2","isLearner":true})",
            R"({"succeeded":false,"responses":[{"response_range":{"kvs":[{"value":"bWFw"}]}}]})",
            R"({"kvs":[{"value":"MTI="}]})",
            R"({"members":[{"ID":"7","name":"b0","peerURLs":["https://127.0.0.1:7403"],"isLearner":true}]})"};
}

}  // namespace

std::vector<Target> text_targets() {
    return {{"request_target", request_target, [] { return Seeds{"/v1/processes/m/{a}%2F?after=7&state=false&_=1"}; }},
            {"batch_line", batch_line,
             [] { return Seeds{R"({"to":"m/\u00e9","seq":1.0,"body":{"a":[1]},"skip":true,"gone":["b0"]})"}; }},
            {"quoted_text", quoted_text, [] { return Seeds{"a text of over sixteen bytes, \"é\"\r\n\\ \U0001F600"}; }},
            {"event_stream", event_stream, [] { return Seeds{"id: 7\ndata: {}\n\n: note\nevent: gap\ndata: 1\n\n"}; }},
            {"consumer_id", consumer_id, consumer_id_seeds},
            {"accept_header", accept_header, [] { return Seeds{R"(a/b, application/x-ndjson; q=1;order="any")"}; }},
            {"moment", moment,
             [] {
                 return Seeds{"2027-01-15T09:00:01.25+01:00", "90s"};
             }},
            {"box_address", box_address,
             [] {
                 return Seeds{"b0=[::1]:7400", "b1=localhost:7404"};
             }},
            {"etcd_url", etcd_url,
             [] {
                 return Seeds{"https://etcd1:2379", "http://[::1]:2379"};
             }},
            {"input_identity", input_identity,
             [] {
                 return Seeds{R"({"a":[7.00,null,{}],"b":"c"})", R"("k\"ey")"};
             }},
            {"splits", splits, [] { return Seeds{R"([{"parent":0,"at":1000},{"parent":4,"at":123456789}])"}; }},
            {"etcd_reply", etcd_reply, etcd_seeds}};
}

}  // namespace tandem::fuzz
