#include "tools/cli/process_commands.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <iomanip>
#include <iostream>
#include <iterator>
#include <sstream>

#include "client/rest/output_reader.hpp"
#include "io/config/keys.hpp"
#include "tools/cli/name_pattern.hpp"
#include "tools/cli/terminal.hpp"

namespace tandem::cli {
namespace {

namespace json = boost::json;
using namespace std::chrono_literals;

constexpr std::size_t widest_payload = 2000;

// A process need not exist yet, but one of an unknown type never will. This also fails fast if no box runs.
void require_type_of(Session& session, const std::string& process) {
    std::ignore = rest::process_path(process);
    const std::string type = process.substr(0, process.find('/'));
    const json::value schema = session.ask({.target = "/v1/schema"}).json();
    std::vector<std::string> types;
    for (const auto& each : schema.at("processes").as_object()) types.emplace_back(each.key());
    if (std::ranges::count(types, type) != 0) return;
    throw std::runtime_error(
        fmt::format("there is no process type named {}; the types are: {}", type, fmt::join(types, ", ")));
}

// Gives up only while no box has ever answered. After that a tail outlasts any outage.
std::uint64_t latest_record(Session& session, const std::string& process) {
    rest::OutputReader reader(session.client().cluster(), process, std::nullopt);
    for (const Instant deadline = steady_now() + session.timeout(); steady_now() < deadline;) {
        reader.next(1ms);
        if (const auto position = reader.position()) return *position;
    }
    throw std::runtime_error(fmt::format("no box could open the output of {} in time ({})", process, reader.trouble()));
}

void print_record(const rest::Event& event, bool as_json) {
    const json::value data = rest::parse_json(event.data);
    if (event.name == "gap") {
        if (as_json) return say(R"({{"gap":{}}})", event.data);
        return say("(records {} to {} are no longer kept)", count_at(data, "first"), count_at(data, "last"));
    }
    if (event.name == "reset") {
        if (as_json) return say(R"({{"reset":{}}})", event.data);
        return say("(the cluster's history has changed: the output goes on after record {})", count_at(data, "after"));
    }
    // Spliced as text, so that every number keeps its digits.
    if (as_json) return say(R"({{"id":{},{})", event.id.value_or(0), event.data.substr(1));
    say("{}  {} {}", event.id.value_or(0), text_at(data, "type"), brief(field(data, "body"), widest_payload));
}

void print_with_process(const rest::Event& event, bool as_json) {
    if (as_json) return say_json(event.data);
    const json::value data = rest::parse_json(event.data);
    say("{} {}  {} {}", text_at(data, "process"), count_at(data, "number"), text_at(data, "type"),
        brief(field(data, "body"), widest_payload));
}

// Nothing is kept for this reader, so it starts now, and misses what is emitted while it changes boxes.
void tail_prefix(Session& session, const std::string& prefix, const TailOptions& options) {
    if (options.after || options.last.value_or(0) != 0 || !options.follow) {
        throw std::runtime_error("--after, --last and --no-follow are for one process: a prefix is read from now on");
    }
    session.client().call({.target = "/v1/ping"});  // Fails fast if no box runs.
    rest::OutputReader reader(session.client().cluster(), {"/v1/outputs?prefix=" + rest::percent_encode(prefix) + "&"});
    std::uint64_t openings = 1;
    for (std::uint64_t shown = 0; shown != options.count;) {
        const auto event = reader.next(100ms);
        if (reader.openings() > openings) {
            openings = reader.openings();
            complain("the stream broke and has begun again, so some records may be missing here");
        }
        if (!event) continue;
        print_with_process(*event, session.wants_json());
        ++shown;
    }
}

void print_parking(const std::string& process, const json::value& parked) {
    const json::value& event = field(parked, "event");
    say("PARKED on {} {}, with {} waiting:", text_at(event, "type"), brief(field(event, "body"), widest_payload),
        count_of(count_at(parked, "waiting"), "event", "events"));
    std::istringstream reason(text_at(parked, "reason"));
    for (std::string line; std::getline(reason, line);) say("  {}", line);
    say("`tandem resume {}` runs that event again, after a deploy perhaps; --skip drops it.", escape_stars(process));
}

rest::Request resumption(std::string target, const FailedEvent& failed) {
    json::object body{{"skip", failed.skip}, {"again", failed.again}};
    if (!failed.caller.empty()) body["caller"] = failed.caller;
    return {"POST", std::move(target), json::serialize(body), {{"Idempotency-Key", fresh_key()}}};
}

}  // namespace

std::string fresh_key() {
    constexpr std::size_t digits = 32;
    return make_token().substr(0, digits);
}

// A box takes quotes off the header, but not off a key that a library sends.
std::string as_header(const std::string& key) {
    return key.starts_with('"') ? (std::ostringstream() << std::quoted(key)).str() : key;
}

void send(Session& session, const SendOptions& options) {
    rest::Request request{"POST",
                          rest::process_path(options.process) + "/inputs/" + rest::percent_encode(options.message),
                          options.body == "-" ? std::string(std::istreambuf_iterator(std::cin), {}) : options.body};
    const bool own_key = options.producer.empty() && options.key.empty();
    const std::string key = own_key ? fresh_key() : options.key;
    if (options.producer.empty()) {
        request.headers = {{"Idempotency-Key", as_header(key)}};
    } else {
        request.headers = {{"Tandem-Producer", options.producer}, {"Tandem-Seq", std::to_string(options.seq)}};
        if (options.acknowledged) request.headers["Tandem-Acknowledged"] = std::to_string(*options.acknowledged);
    }
    try {
        const rest::Response response = session.ask(request);
        const json::value answer = response.json();
        // With a key that only this run knows, a duplicate is this run's own earlier try.
        std::string sentence = own_key ? "saved" : text_at(answer, "status");
        if (answer.as_object().contains("reply")) sentence += ", reply: " + brief(answer.at("reply"), widest_payload);
        if (answer.as_object().contains("parked"))
            sentence += ", but the process is parked: " + text_at(answer, "parked");
        if (answer.as_object().contains("deferred")) sentence += ", and the handler has not yet replied";
        if (answer.as_object().contains("perhaps_refused")) {
            sentence += ", but its answer is no longer kept, and may have been a refusal";
        } else if (answer.as_object().contains("forgotten")) {
            sentence += ", and any reply is no longer kept";
        }
        if (answer.as_object().contains("compared"))
            sentence += "; the number is too old to tell whether it was this input that used it";
        session.report(response, sentence);
    } catch (const rest::Unreachable& error) {
        if (!session.client().was_repeated()) throw;
        throw std::runtime_error(fmt::format("{}\nThe input may or may not be saved. It is safe to send it again{}",
                                             error.what(), own_key ? " with --key " + key : ""));
    }
}

void tail(Session& session, const TailOptions& options) {
    const auto [process, is_prefix] = read_name_pattern(options.process);
    if (is_prefix) return tail_prefix(session, process, options);
    require_type_of(session, process);
    const std::uint64_t latest = latest_record(session, process);
    const std::uint64_t after =
        options.after.value_or(latest - std::min(latest, options.last.value_or(TailOptions::usual_last)));
    rest::OutputReader reader(session.client().cluster(), process, after);
    bool warned = false;
    for (std::uint64_t shown = 0; shown != options.count && (options.follow || reader.position() < latest);) {
        if (const auto event = reader.next(3s)) {
            print_record(*event, session.wants_json());
            if (event->name.empty()) ++shown;
        } else if (!warned && !reader.trouble().empty()) {
            complain(fmt::format("out of touch, and still trying ({})", reader.trouble()));
        }
        warned = !reader.trouble().empty();
    }
}

void inspect(Session& session, const std::string& process) {
    constexpr unsigned too_large = 413;
    const std::string path = rest::process_path(process);
    const rest::Response whole =
        session.client().call({.target = path + (session.wants_json() ? "" : "?enum_names=true")});
    if (!whole.ok() && whole.status != too_large) throw std::runtime_error(whole.problem());
    const rest::Response response = whole.ok() ? whole : session.ask({.target = path + "?state=false"});
    if (session.wants_json()) return say_json(response.body);
    const json::value answer = response.json();
    say("{} is in shard {}, on {} (primary first)", process, count_at(answer, "shard"),
        fmt::join(json::value_to<std::vector<std::string>>(answer.at("boxes")), ", "));
    say("It has handled {} and emitted {}.", count_of(count_at(answer, "events"), "event", "events"),
        count_of(count_at(answer, "records"), "record", "records"));
    if (const json::object* state = field(answer, "state").if_object()) {
        Table table;
        for (const auto& [name, value] : *state) table.add({"", name, brief(value)});
        table.print();
    }
    if (!whole.ok()) say("  (not shown: {})", whole.problem());
    if (field(answer, "parked").is_object()) print_parking(process, answer.at("parked"));
}

void kill(Session& session, const std::string& process) {
    session.report(session.command({"DELETE", rest::process_path(process), "", {{"Idempotency-Key", fresh_key()}}}),
                   fmt::format("Killed {}. Its next message starts it afresh.", process));
}

void resume(Session& session, const std::string& process, const FailedEvent& failed) {
    const rest::Request request = resumption(rest::process_path(process) + "/resume", failed);
    session.report(session.command(request),
                   fmt::format("Resumed {}, {}.", process,
                               failed.skip ? "without the event that failed" : "from the event that failed"));
}

void resume_all(Session& session, const std::string& prefix, const FailedEvent& failed) {
    const rest::Response response =
        session.change(resumption("/v1/resume?prefix=" + rest::percent_encode(prefix), failed));
    const json::value answer = response.json();
    const std::uint64_t resumed = count_at(answer, "resumed");
    session.report(response, fmt::format("Resumed {} {}.", grouped(resumed), resumed == 1 ? "process" : "processes"));
    if (const std::uint64_t refused = count_at(answer, "refused"); refused > 0) {
        throw std::runtime_error(
            fmt::format("{} could not be resumed. One says: {}", grouped(refused), text_at(answer, "detail")));
    }
}

}  // namespace tandem::cli
