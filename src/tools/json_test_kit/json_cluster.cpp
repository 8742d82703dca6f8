#include "tools/json_test_kit/json_cluster.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <istream>
#include <ostream>
#include <ranges>

#include "module/schema/json.hpp"

namespace tandem {
namespace {

namespace json = boost::json;

void require_none(const schema::Problem& problem) {
    if (problem) throw std::runtime_error(*problem);
}

std::string encode_json(const schema::Schema& schema, const schema::Message& message, std::string_view body) {
    Buffer encoded;
    require_none(schema::message_from_json(schema, message, body, encoded));
    return std::string(encoded.view());
}

std::string to_json(const auto& value) {
    return json::serialize(json::value_from(value));
}

}  // namespace

class JsonCluster::Request {
public:
    explicit Request(const std::string& line) : words_(json::parse(line).as_array()) {}

    [[nodiscard]] bool is(std::string_view verb) const { return text(0) == verb; }
    [[nodiscard]] const json::value& at(std::size_t place) const { return words_.at(place); }
    [[nodiscard]] std::string text(std::size_t place) const { return json::value_to<std::string>(at(place)); }
    [[nodiscard]] int number(std::size_t place) const { return at(place).to_number<int>(); }

    [[nodiscard]] std::chrono::microseconds ms(std::size_t place) const {
        const std::chrono::duration<double, std::milli> given(at(place).to_number<double>());
        if (given.count() < 0 || given > std::chrono::years(200))
            throw std::runtime_error("a time must be from 0 to 200 years, in milliseconds");
        return std::chrono::round<std::chrono::microseconds>(given);
    }

private:
    json::array words_;
};

void JsonCluster::serve_requests() {
    for (std::string line; std::getline(in_, line);) {
        try {
            const Request request(line);
            if (!cluster_ && !request.is("start")) throw std::runtime_error("the cluster has not started");
            std::optional<std::string> result = change(request);
            if (!result) result = read(request);
            if (!result) throw std::runtime_error("there is no request " + request.text(0));
            out_ << R"({"result":)" << *result << "}\n";
        } catch (const std::exception& error) {
            Buffer text;
            schema::append_json_string(error.what(), text);
            out_ << R"({"error":)" << text.view() << "}\n";
        }
        out_.flush();
    }
}

std::optional<std::string> JsonCluster::change(const Request& request) {
    if (request.is("start")) {
        start(request);
    } else if (request.is("submit")) {
        cluster_->submit_encoded(request.text(1), input_of(request));
    } else if (request.is("deploy")) {
        deploy(request);
    } else if (request.is("resume")) {
        cluster_->resume(request.text(1), request.at(2).as_bool());
    } else if (request.is("cancel")) {
        return to_json(cluster_->cancel(request.text(1)));
    } else if (request.is("setTable")) {
        const schema::Table* const table = running().find_table(request.text(1));
        if (table == nullptr) throw std::runtime_error(schema::explain_unknown_table(running(), request.text(1)));
        cluster_->set_encoded_table(table->name, encode_json(running(), table->value, request.text(2)));
    } else if (request.is("serve")) {
        if (!running().has_service(request.text(1)))
            throw std::runtime_error("the module declares no service " + request.text(1));
        serve(services_.emplace_back(request.text(1)));
    } else if (request.is("runUntilSaved")) {
        cluster_->run_until_saved();
    } else if (request.is("runFor")) {
        cluster_->run_for(request.ms(1));
    } else if (request.is("skip")) {
        cluster_->skip(request.ms(1));
    } else if (request.is("kill")) {
        cluster_->kill(request.number(1));
    } else if (request.is("restart")) {
        cluster_->restart(request.number(1));
    } else if (request.is("pause")) {
        cluster_->pause(request.number(1), request.ms(2));
    } else {
        return std::nullopt;
    }
    return "null";
}

std::optional<std::string> JsonCluster::read(const Request& request) {
    const auto or_null = [](const std::optional<std::string>& text) { return text ? to_json(*text) : "null"; };
    if (request.is("now"))
        return to_json(std::chrono::floor<std::chrono::milliseconds>(cluster_->now()).time_since_epoch().count());
    const std::string process = request.text(1);
    if (request.is("call")) return body_of(cluster_->call_for_any_reply(process, input_of(request)));
    if (request.is("primaryOf")) return to_json(cluster_->primary_of(process));
    if (request.is("isRunning")) return to_json(cluster_->is_running(process));
    if (request.is("whyParked")) return or_null(cluster_->why_parked(process));
    if (request.is("logs")) return to_json(cluster_->logs(process));
    if (request.is("output")) return output(request);
    if (request.is("state")) {
        Buffer state;
        require_none(schema::value_to_json(running(), type_of(process).state, cluster_->encoded_state(process), state));
        return std::string(state.view());
    }
    if (!request.is("whyRefused")) return std::nullopt;
    std::string input;
    try {
        input = input_of(request);
    } catch (const std::runtime_error& refusal) {
        return or_null(refusal.what());
    }
    return or_null(cluster_->why_refused_encoded(process, input));
}

void JsonCluster::start(const Request& request) {
    const std::filesystem::path file = request.text(1);
    TestOptions options{request.at(2).to_number<std::uint64_t>(), request.number(3)};
    if (!request.at(4).is_null()) options.start = Time(request.ms(4));
    modules_.push_back(Module::load(file));
    cluster_.emplace(file, options);
}

void JsonCluster::deploy(const Request& request) {
    const std::filesystem::path file = request.text(1);
    std::shared_ptr<const Module> module = Module::load(file);
    cluster_->deploy(file, json::value_to<std::vector<std::string>>(request.at(2)));
    modules_.push_back(std::move(module));
    for (const std::string& service : services_) serve(service);  // Its request may have another fingerprint now.
}

void JsonCluster::serve(const std::string& service) {
    for (const schema::Service& declared : running().services()) {
        if (declared.name != service) continue;
        cluster_->serve_encoded(service, declared.request.fingerprint,
                                [this, &declared](const ServiceAttempt& attempt, std::string_view request) {
                                    return ask_test(declared, attempt, request);
                                });
    }
}

// The test answers ["reply", "JSON"], ["refuse", "why"] or ["fail"].
std::string JsonCluster::ask_test(const schema::Service& service, const ServiceAttempt& attempt,
                                  std::string_view request) {
    out_ << fmt::format(R"({{"attempt":{{"service":{},"path":{},"key":{},"request":{}}}}})", to_json(service.name),
                        to_json(attempt.path), to_json(attempt.key), body_of(request))
         << std::endl;
    std::string line;
    if (!std::getline(in_, line)) return {};
    const Request answer(line);
    if (answer.is("refuse")) throw ServiceRefusal(answer.text(1));
    if (answer.is("fail")) return {};
    for (const auto& module : modules_) {
        if (module->schema().find_message(service.reply.fingerprint) == nullptr) continue;
        Buffer reply;
        const schema::Message& type = *module->schema().find_message(service.reply.fingerprint);
        if (const auto problem = schema::message_from_json(module->schema(), type, answer.text(1), reply))
            throw ServiceRefusal(*problem);
        return std::string(reply.view());
    }
    return {};
}

std::string JsonCluster::output(const Request& request) {
    std::vector<std::string> bodies;
    for (const std::string& record : cluster_->encoded_output(request.text(1))) {
        if (std::string body = body_of(record, request.text(2)); !body.empty()) bodies.push_back(std::move(body));
    }
    return fmt::format("[{}]", fmt::join(bodies, ","));
}

const schema::Process& JsonCluster::type_of(std::string_view process) const {
    const std::string_view name = process.substr(0, process.find('/'));
    const schema::Process* const type = running().find_process(name);
    if (type == nullptr) throw std::runtime_error(schema::explain_unknown_process(running(), name));
    return *type;
}

std::string JsonCluster::input_of(const Request& request) const {
    const schema::Process& type = type_of(request.text(1));
    const schema::Message* const message = schema::find_accepted(type, request.text(2));
    if (message == nullptr) throw std::runtime_error(schema::explain_unaccepted(type, request.text(2)));
    return encode_json(running(), *message, request.text(3));
}

std::string JsonCluster::body_of(std::string_view message, std::string_view name) const {
    for (const auto& module : modules_ | std::views::reverse) {
        const schema::Message* const type = module->schema().find_message(schema::fingerprint_in(message));
        if (type == nullptr) continue;
        if (!name.empty() && type->name != name) return {};
        Buffer body;
        require_none(schema::value_to_json(module->schema(), type->type, message.substr(schema::fingerprint_size), body,
                                           &running()));
        return std::string(body.view());
    }
    throw std::runtime_error("no module that has run knows this message");
}

}  // namespace tandem
