#include "client/rest/query.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <thread>

namespace tandem::rest {
namespace {

QueryAnswer read_answer(std::string body) {
    const std::size_t first_end = body.find('\n');
    const std::size_t last_start = body.rfind('\n', body.size() - 2) + 1;
    if (!body.ends_with('\n') || last_start == 0) throw std::runtime_error("it has no end");
    const boost::json::object last = parse_json(std::string_view(body).substr(last_start)).as_object();
    if (const auto* const error = last.if_contains("error")) throw std::runtime_error(error->as_string().c_str());
    QueryAnswer answer;
    answer.columns = value_to<std::vector<std::string>>(parse_json(body.substr(0, first_end)).at("columns"));
    if (const auto* const waiting = last.if_contains("waiting_inputs")) {
        answer.waiting_inputs = waiting->to_number<std::uint64_t>();
        answer.waiting_at = last.at("waiting_at").as_string();
    }
    body.resize(last_start);
    answer.lines = std::move(body.erase(0, first_end + 1));
    if (!last.contains("end") || last.at("count") != std::ranges::count(answer.lines, '\n'))
        throw std::runtime_error("it has no end");
    return answer;
}

}  // namespace

std::optional<std::string> QueryAnswer::lack() const {
    if (waiting_inputs == 0) return std::nullopt;
    return fmt::format("the answer lacks acknowledged inputs, {} in all, that wait at parked processes such as {}",
                       waiting_inputs, waiting_at);
}

QueryAnswer ask_query(Client& client, std::string_view sql, bool names_enumerators, Duration patience,
                      const std::map<std::string, std::string>& headers) {
    const Request request{"POST", fmt::format("/v1/query?columns=true&enum_names={}", names_enumerators),
                          serialize(boost::json::object{{"sql", sql}}), headers};
    for (const Instant deadline = steady_now() + patience;; client.move_on()) {
        Response response = client.call(request, patience);
        if (!response.ok()) throw QueryRefused(response.status, response.problem());
        try {
            return read_answer(std::move(response.body));
        } catch (const std::exception& error) {
            if (steady_now() >= deadline) throw Unreachable(fmt::format("the answer broke off: {}", error.what()));
        }
        std::this_thread::sleep_for(std::chrono::milliseconds(100));
    }
}

}  // namespace tandem::rest
