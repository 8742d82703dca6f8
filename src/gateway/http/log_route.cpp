// The lines that a process has written with ctx.log.
#include <fmt/format.h>

#include "gateway/http/routes.hpp"
#include "gateway/http/text.hpp"

namespace tandem::gateway {

void get_log(Exchange& exchange) {
    const std::string process = exchange.process();
    exchange.ask(process, request::ReadLog{process}, [reply = exchange.reply, process](const answer::Any& answer) {
        const auto* log = std::get_if<answer::Log>(&answer);
        if (log == nullptr) return reply.problem(Status::not_found, fmt::format("{} is not running", process));
        std::vector<std::string> lines;
        lines.reserve(log->lines.size());
        for (const auto& [number, time, text] : log->lines) {
            lines.push_back(fmt::format(R"({{"number":{},"time_us":{},"text":{}}})", number,
                                        time.time_since_epoch().count(), json_string(text)));
        }
        reply.json(fmt::format(R"({{"lines":[{}]}})", fmt::join(lines, ",")));
    });
}

}  // namespace tandem::gateway
