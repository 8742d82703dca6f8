// A module that passes the check, and reaches outside its processes' fields on request.
#include <cmath>
#include <cstdlib>
#include <ctime>
#include <iomanip>
#include <locale>
#include <regex>
#include <sstream>
#include <tandem/tandem.hpp>

namespace {

struct Counter {
    mutable int count = 0;
};
struct alignas(256) AlignedCounter : Counter {};

struct Commas : std::numpunct<char> {
    [[nodiscard]] char do_decimal_point() const override { return ','; }
};

const Counter with_mutable_member;
const std::vector<Counter> counters(3);
const auto behind_pointer = std::make_unique<std::map<int, int>>();
const auto aligned = std::make_unique<AlignedCounter>();
const auto large = std::make_unique<std::vector<int>>(1'000'000);
const std::unique_ptr<int, void (*)(void*)> from_calloc(static_cast<int*>(std::realloc(std::calloc(1, sizeof(int)),
                                                                                       100 * sizeof(int))),
                                                        std::free);

const auto shared_tariffs = std::make_shared<const std::map<std::string, int>>(std::map<std::string, int>{{"day", 30}});
const std::locale with_commas(std::locale(std::locale::classic(), new Commas), new std::ctype<char>);
const std::regex phase_name("L[[:digit:]]");

int& behind_static() {
    static const auto count = std::make_unique<int>();
    return *count;
}

int counted_once() {
    static const int first = ++with_mutable_member.count;
    return first;
}

// It has more pages than may be open at once, and keeps a temporary alive.
int large_table() {
    struct Table {
        Table() { numbers.fill(static_cast<int>(shared_tariffs->size())); }
        std::array<int, 1'000'000> numbers;
    };
    static const Table& table = Table();
    return table.numbers.back();
}

const std::vector<int>& squares() {
    static const std::vector<int> table = [] {
        std::vector<int> numbers;
        for (int root = 0; numbers.size() < 100'000; root = (root + 1) % 100) numbers.push_back(root * root);
        return numbers;
    }();
    return table;
}

// All of this writes to the module's memory, and leaves nothing for another process to see.
std::string use_constants() {
    const auto tariffs = shared_tariffs;
    std::ostringstream text;
    text.imbue(with_commas);
    text << tariffs->at("day") << ' ' << std::setprecision(3) << std::lgamma(-tariffs->at("day") / 60.0) << ' '
         << squares().back() << ' ' << std::regex_match("L2", std::regex(phase_name)) << ' '
         << std::regex_match("x", std::regex("[[:alpha:]]"));
    return text.str();
}

std::string look_around() {
    std::ostringstream text;
    const std::tm noon{.tm_hour = 12, .tm_mday = 1, .tm_year = 70};
    text << std::locale("").name() << ' ' << std::put_time(&noon, "%s");
    try {
        const std::locale installed("C.utf8");  // Debian has this one in a file.
    } catch (const std::runtime_error&) {
        return text.str() + " none";
    }
    return text.str() + " installed";
}

}  // namespace

struct Do {
    std::string what;
};
TANDEM_FIELDS(Do, what)

// Its default reaches a static first, whose memory must outlast the table.
struct Series {
    std::size_t size = squares().size();
    mutable std::vector<int> issued{0};
};
TANDEM_FIELDS(Series, size, issued)

struct Meddler {
    std::string result;

    void on(tandem::Context& ctx, const Do& order) {
        const std::string& what = order.what;
        if (what == "mutable") result = std::to_string(++with_mutable_member.count);
        if (what == "element") result = std::to_string(++counters[1].count);
        if (what == "pointer") result = std::to_string(++(*behind_pointer)[1]);
        if (what == "aligned") result = std::to_string(++aligned->count);
        if (what == "calloc") result = std::to_string(++*from_calloc);
        if (what == "static") result = std::to_string(++behind_static());
        if (what == "initialiser") result = std::to_string(counted_once());
        if (what == "table") result = std::to_string(large_table());
        if (what == "shared") result = std::to_string(++ctx.table<Series>().issued[0]);
        if (what == "read") result = std::to_string(ctx.table<Series>().issued[0]);
        if (what == "large") std::ranges::fill(*large, 1);
        if (what == "free") std::free(from_calloc.get());
        if (what == "constants") result = use_constants();
        if (what == "look") result = look_around();
        for (std::vector<std::string> hoard; what == "hoard";) hoard.emplace_back(1U << 20U, 'x');
    }
};
TANDEM_FIELDS(Meddler, result)

TANDEM_MODULE(types) {
    types.table<Series>("series");
    types.process<Meddler, Do>("meddler");
}
