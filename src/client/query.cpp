#include "client/rest/query.hpp"

#include <fmt/format.h>

#include "client/scan.hpp"
#include "client/session.hpp"
#include "module/schema/json.hpp"

namespace tandem {
namespace {

using Kind = ClientError::Kind;

rest::QueryAnswer answer_to(const client::Session& session, std::string_view sql) try {
    rest::Client boxes(client::cluster_of(session), session.options().patience);
    return rest::ask_query(boxes, sql, /*names_enumerators=*/true, session.options().patience,
                           {{"Tandem-History", std::to_string(session.boxes().history())}});
} catch (const rest::QueryRefused& refused) {
    const bool is_denied = refused.status == 401 || refused.status == 403;
    throw ClientError(fmt::format("cannot query: {}", refused.what()), is_denied ? Kind::denied : Kind::refused);
} catch (const rest::Unreachable& error) {
    throw ClientError(fmt::format("cannot query: {}", error.what()), Kind::unavailable);
}

}  // namespace

void Client::query_as(std::string_view sql, const client::LocalType& type,
                      const std::function<void(std::string_view row)>& on_row, const ScanOptions& options) {
    const rest::QueryAnswer answer = answer_to(session(), sql);
    if (const std::optional<std::string> lack = answer.lack(); lack && !options.allow_waiting)
        throw ClientError(*lack + ". Resume those and ask again, or set allow_waiting", Kind::unavailable);
    const schema::Schema local(type.describe());
    const schema::Message& row_type = *local.find_message(type.fingerprint);
    for (const auto& field : local.type(row_type.type).parts) {
        if (std::ranges::count(answer.columns, field.name) == 0)
            throw ClientError(fmt::format("the query has no column for {}.{}", row_type.name, field.name),
                              Kind::mismatch);
    }
    Buffer row;
    answer.for_each_row([&](std::string_view json) {
        row.clear();
        if (const schema::Problem problem = shown_value_from_json(local, row_type, json, row))
            throw ClientError("cannot read a row of the query: " + *problem, Kind::mismatch);
        on_row(row.view().substr(schema::fingerprint_size));
    });
}

}  // namespace tandem
