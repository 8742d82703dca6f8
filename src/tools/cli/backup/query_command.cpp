#include <fmt/format.h>

#include "client/rest/query.hpp"
#include "tools/cli/backup/commands.hpp"
#include "tools/cli/backup/csv.hpp"
#include "tools/cli/terminal.hpp"

namespace tandem::cli {
namespace {

std::vector<std::string> cells_in(std::string_view row, std::string (*read)(schema::JsonReader&)) {
    std::vector<std::string> cells;
    schema::JsonReader reader(row, row.size());
    reader.object([&](std::string_view /*column*/) { cells.push_back(read(reader)); });
    return cells;
}

std::string read_for_people(schema::JsonReader& reader) {
    return std::string(reader.peek() == schema::JsonKind::string ? reader.string() : reader.skip());
}

void print_as_table(const rest::QueryAnswer& answer) {
    Table table;
    table.add(answer.columns);
    answer.for_each_row([&](std::string_view row) { table.add(cells_in(row, read_for_people)); });
    table.print();
}

void print_as_csv(const rest::QueryAnswer& answer, DataOutput& output) {
    std::vector<std::string> heading = answer.columns;
    for (std::string& name : heading) {
        if (const std::string cell = text_cell(name);
            cell.size() != name.size() + 2 || name.find_first_of(",\r\n") != std::string::npos)
            name = cell;
    }
    output.print(fmt::format("{}", fmt::join(heading, ",")));
    answer.for_each_row([&](std::string_view row) {
        const std::string line = fmt::format("{}", fmt::join(cells_in(row, read_cell), ","));
        output.print(line.empty() ? "\"\"" : line);  // Most readers would skip an empty line.
    });
}

}  // namespace

void ask_and_print(Session& session, const QueryCommand& command) {
    if (command.csv && session.wants_json()) throw std::runtime_error("give only one of --csv and --json");
    const bool is_for_people = !command.csv && !session.wants_json();
    const rest::QueryAnswer answer = rest::ask_query(session.client(), command.sql, is_for_people, session.timeout());
    DataOutput output;
    if (is_for_people) print_as_table(answer);
    if (command.csv) print_as_csv(answer, output);
    if (session.wants_json()) answer.for_each_row([&](std::string_view row) { output.print(row); });
    DataOutput::finish();
    const std::optional<std::string> lack = answer.lack();
    if (lack && command.allows_waiting) complain(*lack);
    if (lack && !command.allows_waiting)
        throw std::runtime_error(*lack + ". Resume those and ask again, or give --allow-waiting");
}

}  // namespace tandem::cli
