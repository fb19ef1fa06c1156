CREATE TABLE purses (id int PRIMARY KEY, balance int); CREATE TABLE empty_purses (id int PRIMARY KEY, balance int); CREATE SEQUENCE purse_draws
INSERT INTO purses VALUES (1, 100), (2, 900)
CREATE FUNCTION withdraw_amount(purse_id int, amount int) RETURNS int LANGUAGE sql AS 'UPDATE purses SET balance = balance - amount WHERE id = purse_id RETURNING amount'

-- An update that has the form of a bounded add evaluates its operands only if it finds a row.
UPDATE purses SET balance = balance + (SELECT withdraw_amount(1, 10)) WHERE id = 9; SELECT * FROM purses
UPDATE purses SET balance = balance + (SELECT withdraw_amount(1, 10)) WHERE id = 2 AND balance < 500; SELECT * FROM purses
UPDATE purses SET balance = balance + (SELECT w FROM withdraw_amount(1, 10) w) WHERE id = 9; SELECT * FROM purses
UPDATE empty_purses SET balance = balance + 1 WHERE id = 9 AND balance > (SELECT withdraw_amount(1, 10)); SELECT * FROM purses
WITH w AS (SELECT withdraw_amount(1, 10) amount) UPDATE purses SET balance = balance + (SELECT amount FROM w) WHERE id = 9; SELECT * FROM purses
UPDATE purses SET balance = balance + (SELECT nextval('purse_draws')) WHERE id = 9; SELECT nextval('purse_draws')
UPDATE purses SET balance = balance + (SELECT withdraw_amount(1, 10)) WHERE id = 2; SELECT * FROM purses
! UPDATE purses SET balance = balance + (SELECT withdraw_amount(1, 10)) WHERE id = 1

-- A minus sign is a part of a numeric literal only.
! SELECT -'5'
! UPDATE purses SET balance = -'5'
! SELECT 1 + -('5')
! SELECT - -E'5' + 1
SELECT -'5'::int, 7 -'5', - -5, -(5), -(-(5.0)), -'5'::numeric n
SELECT N'abc', n'a ' = 'a', length(N'a  ')
