// Reads the lines with which the cluster answers a batch of inputs.
#pragma once

#include <cstdint>
#include <string_view>
#include <utility>

namespace tandem::kafka {

// Empty if no whole line is left.
inline std::string_view take_answer(std::string_view& answers) {
    const std::size_t end = answers.find('\n');
    return end == std::string_view::npos ? "" : std::exchange(answers, answers.substr(end + 1)).substr(0, end);
}

enum class Taken : std::uint8_t { no, applied, parked, perhaps_refused };

// Nearly every answer is one of these, so it is not parsed.
inline Taken taken_in(std::string_view answer) {
    for (const std::string_view start : {R"({"status":"saved")", R"({"status":"duplicate")"}) {
        if (!answer.starts_with(start)) continue;
        answer.remove_prefix(start.size());
        if (answer.starts_with(R"(,"parked":)")) return Taken::parked;
        return answer.starts_with(R"(,"forgotten":true,"perhaps_refused":true)") ? Taken::perhaps_refused
                                                                                 : Taken::applied;
    }
    // As by `resume --skip` or `kill`. That was the operator's choice, and makes no record bad.
    const bool was_dropped = answer.starts_with(R"({"status":"refused","by_handler":true,)") &&
                             answer.find("an operator dropped it") != std::string_view::npos;
    return was_dropped ? Taken::applied : Taken::no;
}

}  // namespace tandem::kafka
