#include "gateway/http/http_consent.hpp"

#include <fmt/format.h>

#include <random>

namespace tandem::gateway {
namespace {

constexpr std::string_view start_of_every_answer = "HTTP/1.1 ";
// The kernel gives no notice of an acknowledgement, so the gateway looks for it, at pauses that grow from this one.
constexpr Duration first_look = std::chrono::microseconds(200);
constexpr Duration acknowledgement_patience = std::chrono::seconds(5);
constexpr Duration shortest_spread = std::chrono::milliseconds(40);
constexpr Duration longest_spread = std::chrono::seconds(3);

}  // namespace

std::string etag_header(CommandVersion version) {
    return fmt::format("ETag: \"{}\"\r\n", version);
}

bool names_a_version(std::string_view if_match) {
    return !if_match.empty() && if_match != "*";
}

bool came_through_proxy(const boost::beast::http::fields& headers, const std::vector<std::string>& names_of_balancers) {
    for (const char* const name :
         {"Via", "Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Real-IP"}) {
        if (headers.count(name) > 0) return true;
    }
    std::string_view host = headers[boost::beast::http::field::host];
    host = host.starts_with('[') ? host.substr(1, host.find(']') - 1) : host.substr(0, host.find(':'));
    return std::ranges::any_of(names_of_balancers,
                               [&](const std::string& name) { return boost::beast::iequals(host, name); });
}

HttpConsent::HttpConsent(Connection& connection, std::string_view if_match)
    : connection_(connection), client_waits_(connection.while_client_waits()), if_match_(if_match) {}

Consent HttpConsent::consent() {
    Consent consent{client_waits_, std::bind_front(&HttpConsent::confirm, shared_from_this())};
    if (!names_a_version(if_match_)) consent.give_way = std::bind_front(&HttpConsent::give_way, shared_from_this());
    return consent;
}

// Each try uses up an early byte, and of rivals that try together only one wins. Random pauses that grow spread them
// out.
void HttpConsent::give_way(const std::function<void()>& try_again) {
    const Duration longest = std::min<Duration>(2 * (steady_now() - began_) + shortest_spread, longest_spread);
    std::random_device random;
    const Duration pause{std::uniform_int_distribution<Duration::rep>(longest.count() / 4, longest.count())(random)};
    connection_.call_after(pause, try_again);
}

bool HttpConsent::allows(CommandVersion version) {
    if (!names_a_version(if_match_) || if_match_.find(fmt::format("\"{}\"", version)) != std::string::npos) return true;
    // After an earlier consent the new version may be of the command's own making, so its outcome is unknown.
    if (!consented_) other_version_ = version;
    return false;
}

void HttpConsent::confirm(CommandVersion version, const Consent::Then& then) {
    if (!allows(version)) return then(false);
    if (names_a_version(if_match_)) consented_ = version;
    if (consented_ == version) return then(true);
    if (sent_early_ == start_of_every_answer.size()) return then(false);
    send_early_byte();
    await_acknowledgement(version, then, {});
}

void HttpConsent::send_early_byte() {
    connection_.output().append(start_of_every_answer.substr(sent_early_++, 1));
}

void HttpConsent::await_acknowledgement(CommandVersion version, const Consent::Then& then, Duration waited) {
    const Duration pause = first_look + waited / 4;
    connection_.call_after(pause, [this, self = shared_from_this(), version, then, waited = waited + pause] {
        if (!client_waits_()) return then(false);
        if (connection_.is_all_acknowledged()) {
            consented_ = version;
            return then(client_waits_());  // A reset also empties the kernel's queue.
        }
        if (waited > acknowledgement_patience) return then(false);
        // Linux puts off its acknowledgement of one small segment by 40 ms, but not that of two.
        if (sent_early_ == 1) send_early_byte();
        await_acknowledgement(version, then, waited);
    });
}

}  // namespace tandem::gateway
