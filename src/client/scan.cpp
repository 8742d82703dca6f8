#include "client/scan.hpp"

#include <fmt/format.h>

#include <boost/algorithm/hex.hpp>
#include <thread>

#include "client/session.hpp"
#include "module/schema/json.hpp"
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

// A value comes encoded if it is of the running module, and otherwise as JSON.
struct Line {
    explicit Line(std::string_view text) {
        schema::JsonReader reader(text, schema::max_trusted_depth + 1);
        reader.object([&](std::string_view key) {
            if (key == "process") {
                process = reader.string();
            } else if (key == "state" || key == "body") {
                value = reader.skip();
            } else if (key == "encoded") {
                encoded = bytes_in(reader.string());
            } else if (key == "from") {
                from = reader.string();
            } else if (key == "to") {
                to = reader.string();
            } else if (key == "type") {
                type = reader.string();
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
    std::string_view value;
    bool is_end = false;
};

// The box that the client is using comes first.
ClusterFile cluster_of(const Session& session) {
    ClusterFile cluster{session.access().endpoints, session.access().token, session.access().ca};
    const auto in_use = static_cast<std::ptrdiff_t>(session.boxes().endpoint());
    std::ranges::rotate(cluster.endpoints, cluster.endpoints.begin() + in_use);
    return cluster;
}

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

ClientError broken_off(const std::exception& cause) {
    return ClientError(fmt::format("the scan broke off, so discard it and ask again: {}", cause.what()),
                       Kind::unavailable);
}

}  // namespace

Scan::Scan(const Session& session, const LocalType& wanted, const OnScanned& on_state, const Client::OnMail& on_mail)
    : patience_(session.options().patience),
      headers_{{"Tandem-History", std::to_string(session.boxes().history())},
               {"Accept", "application/x-ndjson;values=encoded"}},
      wanted_(wanted),
      on_state_(on_state),
      on_mail_(on_mail),
      boxes_(cluster_of(session), patience_) {}

std::uint64_t Scan::run(std::string_view prefix) {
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
        if (line.is_end) return states;
        if (!line.process.empty()) {
            line.encoded.empty() ? take_state(line.process, line.value) : give_state(line.process, line.encoded);
            ++states;
        } else if (on_mail_ && !line.encoded.empty()) {
            on_mail_({line.from, line.to, {line.encoded, catalogue_}});
        } else if (on_mail_) {
            take_mail(line.from, line.to, line.type, line.value);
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
    connection_.emplace(boxes_.cluster(), boxes_.endpoint(), patience_);
    rest::Response response = connection_->open({.target = target, .headers = headers_}, patience_);
    while (!response.ok() && connection_->read_some(response.body, patience_)) continue;
    require_ok(response);
    text_.clear();
    line_start_ = 0;
    const Line first(next_line());
    line_start_ = 0;
    if (fetch_description() != description) throw rest::Unreachable("a deploy is under way");
    module_.emplace(description);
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

void Scan::take_state(std::string_view process, std::string_view json) {
    const schema::Process* const type = module_->find_process(process.substr(0, process.find('/')));
    encoded_.clear();
    const schema::Problem problem =
        type == nullptr ? "the module has no such type" : value_from_json(*module_, type->state, json, encoded_);
    if (problem) throw ClientError(fmt::format("cannot read {}: {}", process, *problem), Kind::mismatch);
    give_state(process, encoded_.view());
}

void Scan::give_state(std::string_view process, ByteView state) {
    on_state_(process, catalogue_.convert_state(process, {.state = state}, wanted_));
}

void Scan::take_mail(const std::string& from, const std::string& to, std::string_view type, std::string_view json) {
    const schema::Process* const receiver = module_->find_process(to.substr(0, to.find('/')));
    const schema::Message* const message = receiver == nullptr ? nullptr : schema::find_accepted(*receiver, type);
    schema::Problem problem = "the module no longer has it";
    if (message != nullptr) {
        encoded_.clear();
        schema::write_raw(encoded_, message->fingerprint);
        problem = value_from_json(*module_, message->type, json, encoded_);
    }
    if (problem) throw ClientError(fmt::format("cannot read a {} to {}: {}", type, to, *problem), Kind::mismatch);
    on_mail_({from, to, {encoded_.view(), catalogue_}});
}

}  // namespace tandem::client

namespace tandem {

std::uint64_t Client::scan_as(std::string_view prefix, const client::LocalType& type, const client::OnScanned& on_state,
                              const OnMail& on_mail) {
    return client::Scan(session(), type, on_state, on_mail).run(prefix);
}

}  // namespace tandem
