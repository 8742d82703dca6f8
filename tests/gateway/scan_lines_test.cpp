// What the C++ client's scan is sent of values that an earlier module wrote.
#include "gateway/http/scan_lines.hpp"

#include <boost/algorithm/hex.hpp>

#include "schema/samples.hpp"

namespace samples::scanned {

namespace earlier {
struct Invoice {
    std::chrono::year_month_day due{};
    std::optional<std::optional<int>> limit;
    int discount = 0;
};
TANDEM_FIELDS(Invoice, due, limit, discount)
}  // namespace earlier

struct Invoice {
    std::chrono::year_month_day due{};
    std::optional<std::optional<int>> limit;
    int tax = 19;
};
TANDEM_FIELDS(Invoice, due, limit, tax)

// The invoice is both a state and a piece of mail.
std::string lines_for(const earlier::Invoice& invoice) {
    gateway::Catalog catalog;
    catalog.set_modules({.current = "02", .known = {"01", "02"}}, [](const std::string& name) {
        return (name == "01" ? schema_of<earlier::Invoice, earlier::Invoice>() : schema_of<Invoice, Invoice>())
            .encoded();
    });
    Buffer items;
    put_item(items, item::State{"p/1", ModuleHash{1}, encode_value(invoice)});
    put_item(items, item::Mail{"p/2", "p/1", encode_message(invoice)});
    gateway::ScanLines lines(catalog, catalog.current(), std::string(items.view()), "");
    lines.encode_values({});
    lines.write();
    return std::string(lines.text());
}

TEST(Catalog, AScanConvertsWhatJsonCouldNotHold) {
    const auto due = std::chrono::year(2027) / 2 / 31;
    const std::optional<std::optional<int>> limit(std::in_place);
    const std::string lines = lines_for({due, limit});
    for (const std::string& bytes : {encode_value(Invoice{due, limit}), encode_message(Invoice{due, limit})})
        EXPECT_THAT(lines, testing::HasSubstr(R"("encoded":")" + boost::algorithm::hex(bytes) + '"'));
    EXPECT_THAT(lines_for({.discount = 5}), testing::Not(testing::HasSubstr("encoded")));
}

}  // namespace samples::scanned
