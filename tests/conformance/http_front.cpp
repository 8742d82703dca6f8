// A script's requests and answers, as they are over HTTP.
#include <fmt/core.h>

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <sstream>

#include "conformance/scripted_box.hpp"

namespace tandem::conformance {
namespace {

namespace http = boost::beast::http;
namespace json = boost::json;

std::string response(int status, std::string_view body) {
    return fmt::format("HTTP/1.1 {} X\r\nContent-Type: application/{}\r\nContent-Length: {}\r\n\r\n{}", status,
                       status == 200 ? "json" : "problem+json", body.size(), body);
}

// Returns whether the connection goes on.
bool fail_request(Line& line, const json::value& fault) {
    if (fault != "unavailable" && fault != "turn away") {
        line.fail(fault, response(200, R"({"status":"saved"})"));
        return false;
    }
    line.write(response(fault == "unavailable" ? 503 : 401, R"({"detail":"as the script says"})"));
    return true;
}

SentInput input_in(const json::object& sent, std::string_view accept) {
    SentInput input{.wants_final_outcome = accept.find("outcomes=final") != std::string_view::npos};
    if (sent.contains("key")) {
        input.key = sent.at("key").as_string();
    } else {
        input.producer = sent.at("producer").as_string();
        input.seq = sent.at("seq").to_number<std::uint64_t>();
    }
    if (!sent.contains("blank")) input.amount = sent.at("body").at("amount").as_int64();
    return input;
}

bool answer_inputs(Line& line, const std::string& body, std::string_view accept) {
    std::string answers;
    std::istringstream lines(body);
    for (std::string text; std::getline(lines, text);) {
        const json::value answer = line.script.answer(input_in(json::parse(text).as_object(), accept));
        if (is_fault(answer)) return fail_request(line, answer);
        answers += json::serialize(answer) + '\n';
    }
    line.write(response(200, answers));
    return true;
}

std::string text_of(const StreamEvent& event) {
    const std::map<std::string_view, std::string_view> forms = {
        {"start", R"(event: start|data: {{"reader":0,"after":{0}}})"},
        {"era", R"(event: era|data: {{"reader":0,"era":{0}}})"},
        {"record", R"(data: {{"reader":0,"number":{0},"record":{{"type":"Total","body":{{"total":1}}}}}})"},
        {"gap", R"(event: gap|data: {{"reader":0,"first":{0},"last":{1}}})"},
        {"reset", R"(event: reset|data: {{"reader":0,"after":{0}}})"},
        {"denied", R"(event: refused|data: {{"reader":0,"status":403,"detail":"not yours"}})"},
        {"open", "id: {0}"},
        {"reopen", R"(id: {0}|event: reset|data: {{"after":"{0}"}})"},
        {"missed", R"(id: {0}|event: gap|data: {{"after":"{0}"}})"},
        {"consumed", R"(id: {0}|data: {{"process":"tally/a","number":1,"type":"Total","body":{{"total":1}}}})"},
    };
    std::string text = fmt::format(fmt::runtime(forms.at(event.name)), event.first, event.second) + "\n\n";
    std::ranges::replace(text, '|', '\n');
    return text;
}

bool answer_stream(Line& line, const std::string& request) {
    const json::value events = line.script.answer(request);
    if (is_fault(events)) return fail_request(line, events);
    line.write("HTTP/1.1 200 X\r\nContent-Type: text/event-stream\r\nConnection: close\r\n\r\n");
    for (const json::value& event : events.as_array()) {
        if (is_fault(event)) {
            line.fail(event, text_of(StreamEvent(request.starts_with("follow") ? "record 99" : "consumed i99")));
            return false;
        }
        line.write(text_of(StreamEvent(event)));
    }
    line.await_hang_up();
    return false;
}

bool answer_query(Line& line, const std::string& target, const std::string& body) {
    const json::value lines = line.script.answer("query " + std::string(json::parse(body).at("sql").as_string()));
    if (is_fault(lines)) return fail_request(line, lines);
    std::string text = target.find("columns=true") == std::string::npos ? "" : "{\"columns\":[\"total\"]}\n";
    for (const json::value& each : lines.as_array()) text += json::serialize(each) + '\n';
    line.write(response(200, text));
    return true;
}

bool answer(Line& line, const http::request<http::string_body>& request) {
    const std::string target(request.target());
    const std::string& body = request.body();
    if (target == "/v1/inputs") return answer_inputs(line, body, request[http::field::accept]);
    if (target.starts_with("/v1/query")) return answer_query(line, target, body);
    if (target.starts_with("/v1/outputs?")) {
        const json::value reader = json::parse(body);
        return answer_stream(line, fmt::format("follow {} era {}", json::serialize(reader.at("after")),
                                               json::serialize(reader.at("era"))));
    }
    if (target.starts_with("/v1/consumers/books/output?")) {
        constexpr std::string_view name = "after=";
        const std::size_t after = target.find(name);
        return answer_stream(line,
                             "consume " + (after == std::string::npos ? "-" : target.substr(after + name.size())));
    }
    if (target != "/v1/ping") {
        const json::value scripted = line.script.answer(
            target == "/v1/consumers/books/ack" ? "ack " + std::string(json::parse(body).at("id").as_string())
                                                : target);
        if (is_fault(scripted)) return fail_request(line, scripted);
    }
    line.write(response(200, "{}"));
    return true;
}

}  // namespace

void speak_http(Line& line) {
    boost::beast::flat_buffer unread;
    for (bool goes_on = true; goes_on;) {
        http::request<http::string_body> request;
        http::read(line.socket, unread, request);
        goes_on = line.is_frozen || answer(line, request);
    }
}

}  // namespace tandem::conformance
