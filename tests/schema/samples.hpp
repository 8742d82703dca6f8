// Types that use every kind of field, and a schema made of any types.
#pragma once

#include <gmock/gmock.h>

#include <random>
#include <tandem/describer.hpp>

#include "module/schema/evolution.hpp"
#include "module/schema/json.hpp"

namespace samples {

using namespace tandem;
using namespace tandem::schema;

enum class Mode : std::uint8_t { off, on };

struct Phase {
    std::int16_t amps = 0;
    float volts = 230;
    friend auto operator<=>(const Phase&, const Phase&) = default;  // NOLINT(modernize-use-nullptr)
};
TANDEM_FIELDS(Phase, amps, volts)

struct Nothing {};
TANDEM_FIELDS(Nothing)

struct Tree {
    std::vector<Tree> children;
};
TANDEM_FIELDS(Tree, children)

struct Everything {
    bool flag = false;
    std::int8_t tiny = 0;
    std::int64_t big = 0;
    std::uint64_t huge = 0;
    double ratio = 0;
    Mode mode = Mode::on;
    std::string text;
    std::chrono::milliseconds delay{};
    std::chrono::sys_seconds when;
    std::array<std::int32_t, 2> fixed{};
    std::vector<Phase> phases;
    std::deque<std::int16_t> recent;
    std::vector<bool> bits;
    std::set<std::uint32_t> ids;
    std::map<std::string, std::int32_t> by_name;
    std::map<std::int32_t, Nothing> by_number;
    std::map<Phase, bool> by_phase;
    std::optional<std::int32_t> maybe;
    std::pair<std::string, std::uint16_t> both;
    Tree tree;
    std::tuple<std::int32_t, std::string, Mode> three;
    std::vector<std::variant<std::monostate, Phase, std::int64_t, std::string, Mode>> choices;
    std::map<std::chrono::year_month_day, std::chrono::month> by_date;
    std::array<std::chrono::year_month, 1> months{};
};
TANDEM_FIELDS(Everything, flag, tiny, big, huge, ratio, mode, text, delay, when, fixed, phases, recent, bits, ids,
              by_name, by_number, by_phase, maybe, both, tree, three, choices, by_date, months)

inline Everything filled() {
    return {true,
            -128,
            INT64_MIN,
            UINT64_MAX,
            0.1,
            Mode::off,
            "é\"\n",
            std::chrono::milliseconds(-5),
            std::chrono::sys_seconds(std::chrono::seconds(1700000000)),
            {-1, 2},
            {{-3, 1.1F}},
            {-4, 5},
            {true, false},
            {6, 7},
            {{"a", -8}},
            {{-9, {}}},
            {{{1, 2}, true}},
            10,
            {"b", 65535},
            {{{}, {}}},
            {-1, "c", Mode::on},
            {{}, Phase{4, 5}, std::int64_t{-6}, "d", Mode::on},
            {{std::chrono::year(2028) / 2 / 29, std::chrono::December}},
            {std::chrono::year(-44) / 3}};
}

inline constexpr std::string_view filled_json =
    R"({"flag":true,"tiny":-128,"big":-9223372036854775808,"huge":18446744073709551615,"ratio":0.1,"mode":0,)"
    R"("text":"é\"\n","delay":-5,"when":1700000000,"fixed":[-1,2],"phases":[{"amps":-3,"volts":1.1}],)"
    R"("recent":[-4,5],"bits":[true,false],"ids":[6,7],"by_name":{"a":-8},"by_number":{"-9":{}},)"
    R"("by_phase":[[{"amps":1,"volts":2},true]],"maybe":10,"both":["b",65535],)"
    R"("tree":{"children":[{"children":[]},{"children":[]}]},"three":[-1,"c",1],)"
    R"("choices":[{"monostate":{}},{"Phase":{"amps":4,"volts":5}},{"int":-6},{"string":"d"},{"Mode":1}],)"
    R"("by_date":{"2028-02-29":12},"months":["-0044-03"]})";

// One process, "p", with this state and these messages.
template <class State, class... Messages>
Schema schema_of(void (*adjust)(detail::Describer&, Process&) = nullptr) {
    detail::Describer describer;
    Process process{.name = "p", .state = describer.type<State>(), .accepts = {describer.message<Messages>()...}};
    if (adjust != nullptr) adjust(describer, process);
    describer.module().processes.push_back(process);
    return Schema(encode_value(describer.module()));
}

inline std::string mutated(std::string bytes, std::mt19937& random) {
    for (unsigned edits = 1 + random() % 3; edits > 0 && !bytes.empty(); --edits) {
        const std::size_t at = random() % bytes.size();
        const char byte = random() % 2 == 0 ? static_cast<char>(random()) : bytes[random() % bytes.size()];
        const unsigned edit = random() % 4;
        if (edit == 0) bytes.erase(at, 1 + random() % 4);
        if (edit == 1) bytes.insert(at, 1, byte);
        if (edit >= 2) bytes[at] = byte;
    }
    return bytes;
}

}  // namespace samples
