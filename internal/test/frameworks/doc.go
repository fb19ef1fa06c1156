// Package frameworks tests small applications on stock frameworks, against both PostgreSQL and Domicile.
package frameworks
