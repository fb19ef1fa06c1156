-- The schema of the ledger workloads, as a Go template over ledgerVariant. An account numbers its entries from 1, without gaps.

CREATE TABLE {{.Prefix}}_accounts (
    home        region,
    id          bigint,
    balance     bigint NOT NULL,
    entry_count bigint NOT NULL,
    PRIMARY KEY (home, id)
);

CREATE TABLE {{.Prefix}}_entries (
    home       region,
    account_id bigint,
    number     bigint,
    request_id bigint NOT NULL,
    cents      bigint NOT NULL,
    PRIMARY KEY (home, account_id, number)
);

{{if eq .Numbering "counter" "upsert"}}
CREATE TABLE {{.Prefix}}_counters (home region, account_id bigint, entry_count bigint NOT NULL, PRIMARY KEY (home, account_id));
{{end}}

{{if .HasResends}}
CREATE TABLE {{.Prefix}}_requests (home region, account_id bigint, id bigint, PRIMARY KEY (home, account_id, id));
{{end}}

-- Returns the number of the payer's entry, 0 if the payment is declined, or -1 if the request is a duplicate.
CREATE FUNCTION {{.Prefix}}_pay(p_request_id bigint, p_cents bigint{{range .ListLegs}}, p_{{.Role}}_home region, p_{{.Role}}_id bigint{{end}})
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
{{- range .ListLegs}}
    v_{{.Role}}_number bigint;
{{- end}}
BEGIN
{{- if .HasResends}}
    INSERT INTO {{.Prefix}}_requests VALUES (p_payer_home, p_payer_id, p_request_id) ON CONFLICT DO NOTHING;
    IF NOT FOUND THEN
        RETURN -1;
    END IF;
{{- end}}
{{- range .ListLegs}}
    UPDATE {{$.Prefix}}_accounts SET balance = balance {{.Change}}{{if eq $.Numbering "account"}}, entry_count = entry_count + 1{{end}}
        WHERE home = p_{{.Role}}_home AND id = p_{{.Role}}_id{{if eq .Role "payer"}} AND balance >= p_cents{{end}}
        {{- if eq $.Numbering "account"}} RETURNING entry_count INTO v_{{.Role}}_number{{end}};
  {{- if eq .Role "payer"}}
    IF NOT FOUND THEN
        RETURN 0;
    END IF;
  {{- end}}
  {{- if eq $.Numbering "counter"}}
    UPDATE {{$.Prefix}}_counters SET entry_count = entry_count + 1
        WHERE home = p_{{.Role}}_home AND account_id = p_{{.Role}}_id RETURNING entry_count INTO v_{{.Role}}_number;
  {{- else if eq $.Numbering "upsert"}}
    INSERT INTO {{$.Prefix}}_counters VALUES (p_{{.Role}}_home, p_{{.Role}}_id, 1) ON CONFLICT (home, account_id)
        DO UPDATE SET entry_count = {{$.Prefix}}_counters.entry_count + 1 RETURNING entry_count INTO v_{{.Role}}_number;
  {{- else if eq $.Numbering "max"}}
    SELECT coalesce(max(number), 0) + 1 INTO v_{{.Role}}_number FROM {{$.Prefix}}_entries
        WHERE home = p_{{.Role}}_home AND account_id = p_{{.Role}}_id;
  {{- end}}
    INSERT INTO {{$.Prefix}}_entries VALUES (p_{{.Role}}_home, p_{{.Role}}_id, v_{{.Role}}_number, p_request_id, 0 {{.Change}});
{{- end}}
    RETURN v_payer_number;
END $$;
