#include "client/scan.hpp"

#include <fmt/format.h>

#include <boost/algorithm/hex.hpp>
#include <thread>

#include "client/session.hpp"
#include "module/schema/json_reader.hpp"
#include "module/schema/walk.hpp"

namespace tandem::client {
namespace {

using namespace std::chrono_literals;
using Kind = ClientError::Kind;

std::string bytes_in(std::string_view hexadecimal) try {
    return boost::algorithm::unhex(std::string(hexadecimal));
} catch (const boost::algorithm::hex_decode_error&) {
    throw rest::Unreachable("a value is not in hexadecimal");
}

// A value comes encoded, in the running module's type. One that the box cannot convert to that comes as JSON.
struct Line {
    explicit Line(std::string_view text) {
        schema::JsonReader reader(text, schema::max_trusted_depth + 1);
        reader.object([&](std::string_view key) {
            if (key == "process") {
                process = reader.string();
            } else if (key == "encoded") {
                encoded = bytes_in(reader.string());
            } else if (key == "from") {
                from = reader.string();
            } else if (key == "to") {
                to = reader.string();
            } else if (key == "type") {
                type = reader.string();
            } else if (key == "waiting_inputs") {
                waiting_inputs = reader.number();
            } else if (key == "waiting_at") {
                waiting_at = reader.string();
            } else if (key == "error") {
                throw rest::Unreachable(std::string(reader.string()));
            } else {
                is_end |= key == "end";
                reader.skip();
            }
        });
    }

    std::string process;
    std::string from;
    std::string to;
    std::string type;
    std::string encoded;
    std::string waiting_inputs;
    std::string waiting_at;
    bool is_end = false;
};

std::string fields_of(const LocalType& type) {
    const schema::Schema local(type.describe());
    std::vector<std::string_view> names;
    for (const auto& field : local.type(local.find_message(type.fingerprint)->type).parts) names.push_back(field.name);
    return fmt::format("{}", fmt::join(names, ","));
}

void require_ok(const rest::Response& response) {
    constexpr unsigned unknown_token = 401;
    constexpr unsigned forbidden = 403;
    if (response.ok()) return;
    if (response.asks_to_retry()) throw rest::Unreachable(response.problem());
    const bool is_denied = response.status == unknown_token || response.status == forbidden;
    throw ClientError("cannot scan: " + response.problem(), is_denied ? Kind::denied : Kind::refused);
}

ClientError of_earlier_module(const Line& line) {
    const std::string what = line.process.empty() ? fmt::format("a {} to {}", line.type, line.to) : line.process;
    return ClientError(
        fmt::format(
            "cannot read {}: it is of an earlier module, and does not fit the running one by the names of its fields",
            what),
        Kind::mismatch);
}

ClientError lacking_inputs(const Line& last) {
    return ClientError(fmt::format("the states lack acknowledged inputs, {} in all, that wait at parked processes such "
                                   "as {}. Resume those and scan again, or set allow_waiting",
                                   last.waiting_inputs, last.waiting_at),
                       Kind::unavailable);
}

ClientError broken_off(const std::exception& cause) {
    return ClientError(fmt::format("the scan broke off, so discard it and ask again: {}", cause.what()),
                       Kind::unavailable);
}

}  // namespace

ClusterFile cluster_of(const Session& session) {
    ClusterFile cluster{session.access().endpoints, session.access().token, session.access().ca};
    if (const auto& source = session.access().token_source)
        cluster.token_source = std::make_shared<TokenSource>(source);
    const auto in_use = static_cast<std::ptrdiff_t>(session.boxes().endpoint());
    std::ranges::rotate(cluster.endpoints, cluster.endpoints.begin() + in_use);
    return cluster;
}

Scan::Scan(const Session& session, const LocalType& wanted, const OnScanned& on_state, const Client::OnMail& on_mail)
    : patience_(session.options().patience),
      headers_{{"Tandem-History", std::to_string(session.boxes().history())},
               {"Accept", "application/x-ndjson;values=encoded"}},
      wanted_(wanted),
      on_state_(on_state),
      on_mail_(on_mail),
      boxes_(cluster_of(session), patience_) {}

std::uint64_t Scan::run(std::string_view prefix, const ScanOptions& options) {
    open(fmt::format("/v1/states?prefix={}&fields={}&mail={}", rest::percent_encode(prefix),
                     rest::percent_encode(fields_of(wanted_)), on_mail_ != nullptr));
    const auto read_line = [this] {
        try {
            return Line(next_line());
        } catch (const std::runtime_error& error) {
            throw broken_off(error);
        }
    };
    for (std::uint64_t states = 0;;) {
        const Line line = read_line();
        if (!line.waiting_at.empty() && !options.allow_waiting) throw lacking_inputs(line);
        if (line.is_end) return states;
        if (line.encoded.empty()) throw of_earlier_module(line);
        if (!line.process.empty()) {
            on_state_(line.process, catalogue_.convert_state(line.process, {.state = line.encoded}, wanted_));
            ++states;
        } else if (on_mail_) {
            on_mail_({line.from, line.to, {line.encoded, catalogue_}});
        }
    }
}

// Until the first line has been handed out, another box can take over.
void Scan::open(const std::string& target) {
    for (const Instant deadline = steady_now() + patience_;; std::this_thread::sleep_for(50ms)) {
        try {
            return try_to_open(target);
        } catch (const ClientError&) {
            throw;
        } catch (const std::runtime_error& error) {
            if (steady_now() >= deadline)
                throw ClientError(fmt::format("cannot scan: {}", error.what()), Kind::unavailable);
            boxes_.move_on();
        }
    }
}

// The lines are read by the module's types, so the module must be the same before and after the cut.
void Scan::try_to_open(const std::string& target) {
    const std::string description = fetch_description();
    connection_.emplace(boxes_.cluster(), boxes_.endpoint(), patience_, boxes_.watch());
    rest::Response response = connection_->open({.target = target, .headers = headers_}, patience_);
    while (!response.ok() && connection_->read_some(response.body, patience_)) continue;
    require_ok(response);
    text_.clear();
    line_start_ = 0;
    const Line first(next_line());
    line_start_ = 0;
    if (fetch_description() != description) throw rest::Unreachable("a deploy is under way");
    catalogue_.learn(description);
}

std::string Scan::fetch_description() {
    rest::Response response = boxes_.call({.target = "/v1/schema?encoded=true", .headers = headers_}, 250ms);
    require_ok(response);
    return std::move(response.body);
}

// Valid until the next call.
std::string_view Scan::next_line() {
    std::size_t end = text_.find('\n', line_start_);
    while (end == std::string::npos) {
        const std::size_t searched = text_.erase(0, std::exchange(line_start_, 0)).size();
        if (!connection_->read_some(text_, patience_)) throw rest::Unreachable("the box closed the connection");
        end = text_.find('\n', searched);
    }
    const std::size_t start = std::exchange(line_start_, end + 1);
    return std::string_view(text_).substr(start, end - start);
}

}  // namespace tandem::client

namespace tandem {

std::uint64_t Client::scan_as(std::string_view prefix, const client::LocalType& type, const client::OnScanned& on_state,
                              const OnMail& on_mail, const ScanOptions& options) {
    return client::Scan(session(), type, on_state, on_mail).run(prefix, options);
}

}  // namespace tandem
