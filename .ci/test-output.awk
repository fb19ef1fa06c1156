# Filters the output of 'go test -v' for .ci/test.

BEGIN { max_line_length = 300; max_assertion_lines = 10; max_status_lines = 6; max_tail_lines = 4 }

function format_line(line) {
  gsub(/[ \t]+/, " ", line)
  sub(/^ /, "", line)
  return "    " substr(line, 1, max_line_length) "\n"
}

function describe_failure(name,    description, i) {
  description = statuses[name] assertions[name]
  if (assertions[name] == "")
    for (i = tail_counts[name] - max_tail_lines; i < tail_counts[name]; i++) description = description tails[name, i]
  return description
}

function print_buffered_lines(    i) { for (i = 0; i < line_count; i++) print lines[i] }

function finish_package() {
  print
  fflush()
  line_count = 0
  test_name = ""
  delete statuses; delete status_counts; delete assertions; delete assertion_counts; delete tails; delete tail_counts
}

/^ok  *\t/ { finish_package(); next }
/^FAIL\t/ { print_buffered_lines(); summary = summary $0 "\n"; finish_package(); next }
!/^(=== (RUN|PAUSE)| *--- PASS|\? )/ { lines[line_count++] = $0 }

/^=== / { test_name = $3; next }
/^ *--- SKIP/ { skipped = skipped $0 "\n" }
/^ *--- FAIL/ { summary = summary $0 "\n" describe_failure($3) }
/^ *--- (SKIP|FAIL|PASS)/ { next }
/^(panic|fatal error): / { summary = summary format_line($0) }

# The first line of a t.Log or t.Error call determines the kind of its continuation lines.
/^ +[^ ]+\.go:[0-9]+:( |$)/ { entry_kind = / log of .*:$/ ? "node log" : / cluster status: / ? "status" : "other" }
/^ +\tError Trace:/ { entry_kind = "assertion" }
!/^ / { next }
entry_kind == "status" && status_counts[test_name]++ < max_status_lines { statuses[test_name] = statuses[test_name] format_line($0) }
entry_kind == "assertion" && (assertion_counts[test_name]++ < max_assertion_lines || /^ +\tMessages:/ && assertions[test_name] !~ /Messages:/) {
  assertions[test_name] = assertions[test_name] format_line($0)
}
entry_kind == "other" { tails[test_name, tail_counts[test_name]++] = format_line($0) }

END {
  print_buffered_lines()
  if (summary != "") printf "Summary of the failures:\n%s", summary
  if (skipped != "") { printf "These tests were skipped:\n%s", skipped; exit 1 }
}
