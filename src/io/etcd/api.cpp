#include "io/etcd/api.hpp"

#include <openssl/evp.h>

#include <algorithm>
#include <boost/json/serialize.hpp>
#include <charconv>

namespace tandem::etcd {
namespace {

namespace json = boost::json;

// The version has a key of its own, so that a box can swap a map that it got from a peer and never read from etcd.
std::string version_key(std::string_view prefix) {
    return std::string(prefix) + "version";
}

std::string map_key(std::string_view prefix) {
    return std::string(prefix) + "map";
}

std::uint64_t number_in(std::string_view text) {
    std::uint64_t number = 0;
    std::from_chars(text.data(), text.data() + text.size(), number);
    return number;
}

std::string to_base64(ByteView bytes) {
    std::string text((bytes.size() + 2) / 3 * 4, '\0');
    EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()), reinterpret_cast<const unsigned char*>(bytes.data()),
                    static_cast<int>(bytes.size()));
    return text;
}

std::string from_base64(std::string_view text) {
    std::string bytes(text.size(), '\0');
    const int size =
        EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                        reinterpret_cast<const unsigned char*>(text.data()), static_cast<int>(text.size()));
    const int padding = static_cast<int>(text.ends_with("=")) + static_cast<int>(text.ends_with("=="));
    bytes.resize(static_cast<std::size_t>(std::max(0, size - padding)));
    return bytes;
}

Request request(std::string_view path, const json::object& body) {
    return {.path = path, .body = std::make_shared<const std::string>(json::serialize(body))};
}

std::string text_at(const json::value& reply, std::string_view pointer) {
    json::error_code error;
    const json::value* found = reply.find_pointer(pointer, error);
    return found != nullptr && found->is_string() ? std::string(found->get_string()) : std::string();
}

std::uint64_t number_at(const json::value& reply, std::string_view pointer) {
    return number_in(text_at(reply, pointer));
}

bool flag_at(const json::value& reply, std::string_view pointer) {
    json::error_code error;
    const json::value* found = reply.find_pointer(pointer, error);
    return found != nullptr && *found == json::value(true);
}

json::object put(std::string_view key, ByteView value) {
    return {{"request_put", json::object{{"key", to_base64(key)}, {"value", to_base64(value)}}}};
}

Request touch_request(const std::string& key) {
    const json::object exists{
        {"key", to_base64(key)}, {"target", "CREATE"}, {"result", "GREATER"}, {"create_revision", "0"}};
    const json::object touch{{"request_put", json::object{{"key", to_base64(key)}, {"ignore_value", true}}}};
    return request("/v3/kv/txn", {{"compare", json::array(1, exists)}, {"success", json::array(1, touch)}});
}

}  // namespace

std::string read_refusal(const json::value& parsed, std::string_view body) {
    constexpr std::size_t longest = 200;
    const std::string message = text_at(parsed, "/message");
    const std::string_view whole = message.empty() ? body.substr(0, body.find_last_not_of(" \r\n") + 1) : message;
    std::string text(whole.substr(0, longest));
    std::ranges::replace_if(
        text, [](char each) { return each < ' ' || each > '~'; }, ' ');
    return text;
}

Request login_request(std::string_view user, std::string_view password) {
    return request("/v3/auth/authenticate", {{"name", user}, {"password", password}});
}

std::string read_login_token(const json::value& reply) {
    return text_at(reply, "/token");
}

Request status_request() {
    return request("/v3/maintenance/status", {});
}

SeatStatus read_status(const json::value& reply) {
    return {.state = SeatState::serving,
            .member = number_at(reply, "/header/member_id"),
            .leader = number_at(reply, "/leader"),
            .term = number_at(reply, "/raftTerm")};
}

Request swap_request(std::optional<std::uint64_t> expected, std::uint64_t version, ByteView map,
                     std::string_view key_prefix) {
    json::object compare{{"key", to_base64(version_key(key_prefix))}, {"result", "EQUAL"}};
    if (expected) {
        compare["target"] = "VALUE";
        compare["value"] = to_base64(std::to_string(*expected));
    } else {
        compare["target"] = "CREATE";
        compare["create_revision"] = "0";
    }
    const json::object read{{"request_range", json::object{{"key", to_base64(map_key(key_prefix))}}}};
    return request(
        "/v3/kv/txn",
        {{"compare", json::array(1, compare)},
         {"success", json::array{put(version_key(key_prefix), std::to_string(version)), put(map_key(key_prefix), map)}},
         {"failure", json::array(1, read)}});
}

Swapped read_swap(const json::value& reply) {
    return {.won = flag_at(reply, "/succeeded"),
            .revision = number_at(reply, "/header/revision"),
            .stored = from_base64(text_at(reply, "/responses/0/response_range/kvs/0/value"))};
}

Blob map_after(const Swapped& swapped, const Blob& offered) {
    if (swapped.won) return offered;
    return swapped.stored.empty() ? nullptr : std::make_shared<const std::string>(swapped.stored);
}

// etcd judges both branches of a transaction before it runs either.
Request trial_write_request(std::string_view key_prefix, std::size_t map_bytes) {
    const std::string key = version_key(key_prefix);
    const json::object never{
        {"key", to_base64(key)}, {"target", "CREATE"}, {"result", "LESS"}, {"create_revision", "0"}};
    constexpr std::size_t rest_of_a_swap = 128;
    const json::array puts{put(key, "0"), put(map_key(key_prefix), std::string(map_bytes + rest_of_a_swap, '0'))};
    return request("/v3/kv/txn", {{"compare", json::array(1, never)}, {"success", puts}});
}

Request version_request(std::string_view key_prefix) {
    return request("/v3/kv/range", {{"key", to_base64(version_key(key_prefix))}});
}

std::optional<std::uint64_t> read_version(const json::value& reply) {
    const std::string text = from_base64(text_at(reply, "/kvs/0/value"));
    return text.empty() ? std::nullopt : std::optional(number_in(text));
}

Request map_request(std::string_view key_prefix) {
    return request("/v3/kv/range", {{"key", to_base64(map_key(key_prefix))}});
}

std::string read_map(const json::value& reply) {
    return from_base64(text_at(reply, "/kvs/0/value"));
}

Request knock_request(std::string_view key_prefix) {
    return touch_request(version_key(key_prefix));
}

Request answer_request(std::string_view key_prefix) {
    return touch_request(map_key(key_prefix));
}

Request last_answer_request(std::string_view key_prefix) {
    return request("/v3/kv/range", {{"key", to_base64(map_key(key_prefix))}, {"keys_only", true}});
}

std::uint64_t read_revision(const json::value& reply) {
    return number_at(reply, "/kvs/0/mod_revision");
}

Request compaction_request(std::uint64_t revision) {
    return request("/v3/kv/compaction", {{"revision", std::to_string(revision)}});
}

Request step_request(const Step& step) {
    const std::string member = std::to_string(step.seat.member);
    switch (step.kind) {
        case Step::Kind::add_learner:
            return request("/v3/cluster/member/add",
                           {{"peerURLs", json::array(1, json::value(peer_url(step.seat.box)))}, {"isLearner", true}});
        case Step::Kind::promote:
            return request("/v3/cluster/member/promote", {{"ID", member}});
        case Step::Kind::remove:
            return request("/v3/cluster/member/remove", {{"ID", member}});
        case Step::Kind::hand_over:
            return request("/v3/maintenance/transfer-leadership", {{"targetID", member}});
        case Step::Kind::list:
            break;
    }
    return request("/v3/cluster/member/list", {});
}

std::vector<ListedMember> read_members(const json::value& reply) {
    json::error_code error;
    const json::value* listed = reply.find_pointer("/members", error);
    if (listed == nullptr || !listed->is_array()) return {};
    std::vector<ListedMember> members;
    for (const json::value& member : listed->get_array()) {
        members.push_back({.member = number_at(member, "/ID"),
                           .peer_url = text_at(member, "/peerURLs/0"),
                           .learner = flag_at(member, "/isLearner")});
    }
    return members;
}

}  // namespace tandem::etcd
