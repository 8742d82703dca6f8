# The archive, so that a program which never parses a query does not pay for loading PostgreSQL's parser.
find_library(PG_QUERY_ARCHIVE libpg_query.a REQUIRED)
tandem_library(sql tandem_query ${PG_QUERY_ARCHIVE})
