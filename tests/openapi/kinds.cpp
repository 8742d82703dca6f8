// A module with every kind of field, whose one process keeps what it is sent.
#include <tandem/tandem.hpp>

enum class Mode : std::uint8_t { off, on, idle = 7 };

struct Phase {
    std::int16_t amps = 0;
    float volts = 230;
};
TANDEM_FIELDS(Phase, amps, volts)

struct Tree {
    std::vector<Tree> children;
};
TANDEM_FIELDS(Tree, children)

struct Plain {
    bool flag = false;
    std::int8_t tiny = 0;
    std::uint32_t count = 0;
    Mode mode = Mode::on;
    std::string text;
    std::array<std::int32_t, 2> fixed{};
    std::set<std::uint16_t> ids;
    std::map<std::string, std::int32_t> by_name;
    std::optional<std::int16_t> maybe;
    std::pair<std::int8_t, std::string> both;
    Tree tree;
    std::vector<std::int8_t> all{1, 2, 3};
};
TANDEM_FIELDS(Plain, flag, tiny, count, mode, text, fixed, ids, by_name, maybe, both, tree, all)

// JSON Schema allows values here that the cluster refuses, such as a day that no calendar has.
struct Narrow {
    std::int64_t big = 0;
    std::uint64_t huge = 0;
    double ratio = 0;
    std::vector<Phase> phases;
    std::map<std::int32_t, Mode> by_number;
    std::map<std::pair<std::int8_t, std::int8_t>, bool> by_pair;
    std::variant<std::monostate, Phase, std::string> choice;
    std::chrono::milliseconds delay{};
    std::chrono::year_month_day day{};
};
TANDEM_FIELDS(Narrow, big, huge, ratio, phases, by_number, by_pair, choice, delay, day)

struct Keeper {
    Plain plain;
    Narrow narrow;

    void on(tandem::Context& ctx, const Plain& given) { ctx.reply(plain = given); }
    void on(tandem::Context& ctx, const Narrow& given) { ctx.reply(narrow = given); }
};
TANDEM_FIELDS(Keeper, plain, narrow)

TANDEM_MODULE(types) {
    types.process<Keeper, Plain, Narrow>("keeper");
    types.table<Phase>("supply");
}
