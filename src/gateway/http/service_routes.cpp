// Saying where outside services are, and listing them with their calls. No answer or refusal shows a header.
#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>
#include <boost/url/parse.hpp>

#include "gateway/dispatch/fan_out.hpp"
#include "gateway/http/json_fields.hpp"
#include "gateway/http/map_changes.hpp"
#include "gateway/http/routes.hpp"
#include "gateway/service_secrets.hpp"

namespace tandem::gateway {
namespace {

using CallsByService = std::map<std::string, answer::CallTotals::Service>;

void check_service_url(const std::string& text) {
    const auto url = boost::urls::parse_uri(text);
    const bool is_http =
        url && (url->scheme_id() == boost::urls::scheme::http || url->scheme_id() == boost::urls::scheme::https);
    if (!is_http || url->encoded_host().empty()) throw Refusal("url: expected http://HOST/PATH or https://HOST/PATH");
    if (url->has_userinfo()) throw Refusal("url: it is shown to readers, so put a password into a header");
    if (url->has_query() || url->has_fragment())
        throw Refusal("url: it cannot have ? or #, since a path is added to it");
}

void check_service_header(std::string_view line, std::size_t number) {
    const std::string_view name = line.substr(0, line.find(':'));
    const auto fits_name = [](unsigned char letter) { return std::isgraph(letter) != 0 && letter != ';'; };
    const auto fits_value = [](unsigned char letter) { return std::iscntrl(letter) == 0 || letter == '\t'; };
    const bool has_value = line.find_first_not_of(" \t", name.size() + 1) != std::string_view::npos;
    if (name.empty() || !has_value || !std::ranges::all_of(name, fits_name) || !std::ranges::all_of(line, fits_value))
        throw Refusal(fmt::format("headers: number {} is not of the form NAME: VALUE", number));
    for (const char* own : {"Idempotency-Key", "Content-Type", "Content-Length", "Transfer-Encoding", "Expect"}) {
        if (boost::iequals(name, own)) throw Refusal(fmt::format("headers: Tandem sets {} itself", own));
    }
}

boost::json::object service_json(const Map& map, const std::string& name, const answer::CallTotals::Service& total) {
    const std::vector<ServicePlace>& places = map.later.since_9.services;
    const auto place = std::ranges::find(places, name, &ServicePlace::name);
    boost::json::object shown{{"name", name},
                              {"url", nullptr},
                              {"waiting", total.waiting},
                              {"failing", total.failing},
                              {"last_failure", nullptr}};
    if (!total.trouble.empty()) shown["last_failure"] = total.trouble;
    if (place == places.end()) return shown;
    shown["url"] = place->url;
    shown["headers"] = place->header_count();
    shown["at_once"] = place->at_once;
    shown["quota_bytes"] = place->quota_bytes;
    return shown;
}

void add_calls(CallsByService& totals, const answer::Any& answer) {
    const auto* const found = std::get_if<answer::CallTotals>(&answer);
    if (found == nullptr) return;
    for (const answer::CallTotals::Service& part : found->services) {
        if (part.waiting == 0) continue;
        answer::CallTotals::Service& total = totals[part.name];
        total.waiting += part.waiting;
        total.failing += part.failing;
        if (!part.trouble.empty()) total.trouble = part.trouble;
    }
}

}  // namespace

// The module need not declare it yet, so that it can be set before the deploy that needs it.
void set_service(Exchange& exchange) {
    ServicePlace place{.name = exchange.target.segments().at(2)};
    read_json_fields(exchange.body, {{"url", &place.url},
                                     {"headers", &place.headers, false},
                                     {"ca", &place.ca, false},
                                     {"at_once", &place.at_once, false},
                                     {"quota_bytes", &place.quota_bytes, false}});
    if (!schema::is_valid_type_name(place.name))
        throw Refusal("a service's name has 1 to 64 letters, digits, hyphens and underscores");
    check_service_url(place.url);
    for (std::size_t line = 0; line < place.headers.size(); ++line) check_service_header(place.headers[line], line + 1);
    if (!place.ca.empty() && place.ca.find("-----BEGIN CERTIFICATE-----") == std::string::npos)
        throw Refusal("ca: expected one or more certificates in PEM");
    if (const std::optional<std::string> problem = check_limits(place)) throw Refusal(*problem);
    const schema::Schema* const schema = exchange.services.catalog.current();
    const bool is_declared = schema != nullptr && schema->has_service(place.name);

    place =
        with_sealed_headers(std::move(place), exchange.services.config, *exchange.services.control.last_known_map());
    make_change(exchange, change::SetService{place}, [is_declared](const Map& /*map*/) {
        return boost::json::object{{"status", "set"}, {"declared", is_declared}};
    });
}

void remove_service(Exchange& exchange) {
    make_change(exchange, change::RemoveService{exchange.target.segments().at(2)}, "removed");
}

void list_services(Exchange& exchange) {
    Services& services = exchange.services;
    const auto totals = std::make_shared<CallsByService>();
    const auto report = [&services, totals, reply = exchange.reply](const std::vector<ShardId>& silent) {
        if (!silent.empty())
            return reply.problem(Status::service_unavailable, "a shard did not answer, so its calls are unknown");
        for (const ServicePlace& place : services.map().later.since_9.services) (*totals)[place.name];
        if (const schema::Schema* const schema = services.catalog.current()) {
            for (const schema::Service& service : schema->services()) (*totals)[service.name];
        }
        boost::json::array listed;
        for (const auto& [name, total] : *totals) listed.push_back(service_json(services.map(), name, total));
        reply.json(boost::json::serialize(boost::json::object{{"services", std::move(listed)}}));
    };
    Calls& calls = services.calls();
    ask_shards(
        calls, every_shard(calls), request::ListCalls{},
        [totals](ShardId /*shard*/, const answer::Any& answer) { add_calls(*totals, answer); }, report);
}

}  // namespace tandem::gateway
